! A checkpoint in plain Fortran: every rank writes its own rows of one array into one shared file, a row at a time.
!
!   mpif90 -O2 -o rows rows.f90
!   mpirun -n 64 ./rows 2000 1021 /mnt/scratch/run/checkpoint
!
! The arguments are the rows of each rank, the values in a row, and the file. Given several paths to one file, the ranks
! take them in turn, so that one machine can use several mounts. Each rank then reads back the next rank's rows, and
! checks every value. The rates are printed as JSON.
program rows
    use, intrinsic :: iso_c_binding, only: c_int
    use, intrinsic :: iso_fortran_env, only: int64, real64
    use mpi
    implicit none

    interface
        integer(c_int) function fsync(descriptor) bind(c)
            import :: c_int
            integer(c_int), value :: descriptor
        end function
    end interface

    integer :: rank, ranks, status
    integer(int64) :: row_count, columns
    character(4096) :: path
    real(real64) :: began, written, finished, mib

    call mpi_init(status)
    call mpi_comm_rank(mpi_comm_world, rank, status)
    call mpi_comm_size(mpi_comm_world, ranks, status)
    if (command_argument_count() < 3) error stop 'usage: rows ROWS_PER_RANK COLUMNS PATH...'
    row_count = number_argument(1)
    columns = number_argument(2)
    call get_command_argument(3 + mod(rank, command_argument_count() - 2), path)

    began = time_together()
    call write_rows(rank * row_count)
    written = time_together()
    call check_rows(mod(rank + 1, ranks) * row_count)
    finished = time_together()

    mib = ranks * row_count * columns * 8 / 2.0_real64**20
    if (rank == 0) print '(a, es10.4, a, es10.4, a)', &
        '{"write_mib_s":', mib / (written - began), ',"read_mib_s":', mib / (finished - written), '}'
    call mpi_finalize(status)

contains

    subroutine write_rows(first)
        integer(int64), intent(in) :: first
        integer(int64) :: row
        integer :: unit

        ! Without action='write' the file is opened for reading too, and then no node may buffer while others have it open.
        open (newunit=unit, file=path, access='stream', action='write')
        write (unit, pos=position(first))
        do row = first, first + row_count - 1
            write (unit) values(row)
        end do
        ! gfortran ignores an error from close(2), so only fsync can tell this program that buffered rows were lost.
        flush (unit)
        if (fsync(fnum(unit)) /= 0) error stop 'the checkpoint is not on disk'
        close (unit)
    end subroutine

    subroutine check_rows(first)
        integer(int64), intent(in) :: first
        integer(int64) :: row
        real(real64) :: found(columns)
        integer :: unit

        open (newunit=unit, file=path, access='stream', action='read', status='old')
        read (unit, pos=position(first))
        do row = first, first + row_count - 1
            read (unit) found
            if (any(found /= values(row))) error stop 'a row is wrong'
        end do
        close (unit)
    end subroutine

    ! Stands for the model's state. No two places in the array have the same value.
    function values(row)
        integer(int64), intent(in) :: row
        real(real64) :: values(columns)
        integer(int64) :: column

        values = [(sqrt(real(row * columns + column, real64)), column=1, columns)]
    end function

    integer(int64) function position(row)
        integer(int64), intent(in) :: row

        position = row * columns * 8 + 1
    end function

    integer(int64) function number_argument(place)
        integer, intent(in) :: place
        character(32) :: text

        call get_command_argument(place, text)
        read (text, *) number_argument
    end function

    real(real64) function time_together()
        call mpi_barrier(mpi_comm_world, status)
        time_together = mpi_wtime()
    end function
end program
