! Writes to a string, which takes a negative unit as NEWUNIT= does, between opening two files.
program aborts_after_strings
  use mpi
  implicit none
  integer :: early, late, error
  character(32) :: reason

  call MPI_Init(error)
  open (newunit=early, file='early', status='replace')
  open (newunit=late, file='late', status='replace', form='unformatted', access='stream')
  write (reason, '(a, i0)') 'the reason is ', 7
  write (early, '(a)') trim(reason)
  write (late) trim(reason)
  print '(a)', trim(reason)
  call MPI_Abort(MPI_COMM_WORLD, 7, error)
end program
