! records FILE: ranks interleave the records of one direct-access file, and then each checks its neighbour's.
program records
  use mpi
  implicit none
  integer, parameter :: words = 17626, turns = 30
  real(8) :: row(words)
  character(4096) :: path
  integer :: rank, ranks, turn, unit, bytes, status

  call mpi_init(status)
  call mpi_comm_rank(mpi_comm_world, rank, status)
  call mpi_comm_size(mpi_comm_world, ranks, status)
  call get_command_argument(1, path)
  inquire (iolength=bytes) row

  open (newunit=unit, file=path, access='direct', recl=bytes, action='write')
  do turn = turns - 1, 0, -1
    write (unit, rec=record(rank)) contents(record(rank))
  end do
  close (unit)
  call mpi_barrier(mpi_comm_world, status)

  open (newunit=unit, file=path, access='direct', recl=bytes, action='read', status='old')
  do turn = 0, turns - 1
    read (unit, rec=record(rank + 1)) row
    if (any(row /= contents(record(rank + 1)))) error stop 'a record is wrong'
  end do
  close (unit)
  call mpi_finalize(status)

contains

  integer function record(owner)
    integer, intent(in) :: owner
    record = turn*ranks + mod(owner, ranks) + 1
  end function

  function contents(number)
    integer, intent(in) :: number
    real(8) :: contents(words)
    integer :: word
    contents = [(number*1d5 + word, word=1, words)]
  end function
end program
