! Reads the first record of a file, has the second changed from outside, and must then read the new one.
program buffers
  implicit none
  character(len=200000) :: record
  integer :: unit
  open (newunit=unit, file='records', access='direct', recl=len(record), action='read')
  read (unit, rec=1) record
  call execute_command_line('printf new | dd of=records bs=200000 seek=1 conv=notrunc status=none')
  read (unit, rec=2) record
  if (record(1:3) /= 'new') error stop 'read an old record'
end program buffers
