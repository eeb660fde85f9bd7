// MPICH's library of MPI 2's C++ bindings (libmpicxx) is a layer over the C calls, and so runs on
// ours. It also imports these private functions of MPICH, which it calls only to register a C++
// callback. Many programs are linked with it without using it, and would not start without them.
#include <mpi.h>

#include "mpi/environment/abort.hpp"

#pragma GCC visibility push(default)
extern "C" {

void MPII_Errhandler_set_cxx() {
  tocsin::mpi::abort_job(MPI_ERR_UNSUPPORTED_OPERATION,
                         tocsin::mpi::own_name() +
                             " gave a callback to the C++ bindings, which MPI 3 removed.\n"
                             "Use the C call instead, such as MPI_Op_create.");
}

[[gnu::alias("MPII_Errhandler_set_cxx")]] void MPII_Keyval_set_proxy();
[[gnu::alias("MPII_Errhandler_set_cxx")]] void MPII_Op_set_cxx();
[[gnu::alias("MPII_Errhandler_set_cxx")]] void MPIX_Comm_create_errhandler_x();
[[gnu::alias("MPII_Errhandler_set_cxx")]] void MPIX_File_create_errhandler_x();
[[gnu::alias("MPII_Errhandler_set_cxx")]] void MPIX_Op_create_x();
[[gnu::alias("MPII_Errhandler_set_cxx")]] void MPIX_Win_create_errhandler_x();
}
#pragma GCC visibility pop
