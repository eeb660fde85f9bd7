! MPI_Sizeof, through the module that MODULE names. With ALL_KINDS, also for those that MPICH's `mpi` lacks.
#define CHECK(x) call MPI_Sizeof(x, bytes, error); if (8 * bytes /= storage_size(x) .or. error /= 0) stop 1
program sizes
  use MODULE
  implicit none
  integer :: bytes, error

  call MPI_Init(error)
  call MPI_F_sync_reg(bytes)
  CHECK('a')
  CHECK([.true.])
  CHECK(1_1)
  CHECK([1_2])
  CHECK(1_4)
  CHECK([1_8])
  CHECK(1.0_4)
  CHECK([1.0_8])
  CHECK((1.0_4, 0.0_4))
#ifdef ALL_KINDS
  CHECK(1.0_16)
  CHECK([(1.0_8, 0.0_8)])
  CHECK((1.0_16, 0.0_16))
  CHECK(reshape([1.0_8], [1, 1, 1]))
#endif
  call MPI_Finalize(error)
  print '(a)', 'passed'
end program
