! Programs written for other MPI libraries look here for the constants
! of fault tolerance. Ours are in mpif.h.
