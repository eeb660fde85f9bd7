// Open MPI's mpi.h puts the C++ bindings of MPI 2 into every C++ program, which then imports these
// five symbols without using them. A program that does use the bindings needs many more, such as
// MPI::COMM_WORLD, and so does not start.
#include <cstdio>

#include "front_end/arguments.hpp"

namespace tocsin::front_end {

struct Wrapper {
  void* virtual_table;
  void* handle;
};

void construct_comm(Wrapper* self) asm("_ZN3MPI4CommC2Ev");
void construct_comm(Wrapper* self) { self->handle = ompi_mpi_comm_null; }

void free_datatype(Wrapper* self) asm("_ZN3MPI8Datatype4FreeEv");
void free_datatype(Wrapper* self) {
  core::Type_free(Converted<Pointer<Datatype>, void*>(&self->handle).data());
}

void free_window(Wrapper* self) asm("_ZN3MPI3Win4FreeEv");
void free_window(Wrapper* self) {
  core::Win_free(Converted<Pointer<Win>, void*>(&self->handle).data());
}

extern "C" void ompi_op_set_cxx_callback() {
  std::fputs(
      "tocsin: MPI::Op is one of the C++ bindings, which MPI 3 removed. Use MPI_Op_create.\n",
      stderr);
  core::Abort(MPI_COMM_WORLD, MPI_ERR_OP);
}
extern "C" [[gnu::alias("ompi_op_set_cxx_callback")]] void ompi_mpi_cxx_op_intercept();

}  // namespace tocsin::front_end
