# MPI 5's standard ABI, for programs that were built with any MPI's mpicc_abi.
tocsin_front_end(standard_abi)
set_target_properties(standard_abi PROPERTIES OUTPUT_NAME mpi_abi SOVERSION 1)
