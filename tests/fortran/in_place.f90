! Prints a sum that is right only if MPI_IN_PLACE is recognized.
use mpi
integer :: total = 1, error
call MPI_Init(error)
call MPI_Allreduce(MPI_IN_PLACE, total, 1, MPI_INTEGER, MPI_SUM, MPI_COMM_WORLD, error)
print '(i0)', total
call MPI_Finalize(error)
end
