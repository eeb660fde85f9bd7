// MPI_Sizeof. It is in C++ because some compilers can pass an argument of any rank, but not take
// one.
#include <cstddef>

#include "fortran/arguments.hpp"

namespace {

// The standard fixes these first members of CFI_cdesc_t. The rest differs between compilers.
struct DescriptorHead {
  void* address;
  std::size_t element_size;
};

}  // namespace

extern "C" void mpi_sizeof_descriptor_(const DescriptorHead* variable, int* size, int* ierror) {
  *size = static_cast<int>(variable->element_size);
  tocsin::fortran::report(MPI_SUCCESS, ierror);
}
