// Programs built with MPICH's mpi_f08 pass each buffer as gfortran's array descriptor, and the
// array may be a section with gaps, such as a(1, :).
#pragma once

#include <mpi.h>

#include <cstddef>
#include <cstdint>
#include <vector>

namespace tocsin::fortran {

// As in gfortran 8 and later. Only the first `rank` dimensions exist.
struct ArrayDescriptor {
  std::byte* base;
  std::ptrdiff_t offset;
  std::size_t element_size;
  std::int32_t version;
  std::int8_t rank;
  std::int8_t type;
  std::int16_t attribute;
  std::ptrdiff_t span;  // The bytes that a stride of one stands for. It is not always set.
  struct Dimension {
    std::ptrdiff_t stride;
    std::ptrdiff_t lower;
    std::ptrdiff_t upper;
  } dimensions[15];
};

// For a call that is over when it returns. A section with gaps is copied, and the destructor
// copies back the bytes that the call has changed. The rest may belong to another transfer.
class PackedSection {
 public:
  PackedSection(const ArrayDescriptor& array, bool is_written);
  PackedSection(const PackedSection&) = delete;
  ~PackedSection();

  [[nodiscard]] void* data() { return packed_.empty() ? array_.base : packed_.data(); }

 private:
  const ArrayDescriptor& array_;
  std::vector<std::byte> packed_;
  std::vector<std::byte> before_;  // Empty unless the call may write to `packed_`.
};

// For a send or a receive that outlasts its call. A section with gaps becomes one item of a new
// type.
class TypedSection {
 public:
  TypedSection(const ArrayDescriptor& array, MPI_Count count, MPI_Datatype datatype);
  TypedSection(const TypedSection&) = delete;
  ~TypedSection();

  [[nodiscard]] int* count() { return &count_; }
  [[nodiscard]] MPI_Count* large_count() { return &large_count_; }
  [[nodiscard]] MPI_Datatype* datatype() { return &datatype_; }

 private:
  int count_;
  MPI_Count large_count_;
  MPI_Datatype datatype_;
  bool owns_datatype_ = false;
};

// For any other call that keeps the address. Ends the job if the section has gaps.
[[nodiscard]] void* without_gaps(const ArrayDescriptor& array);

}  // namespace tocsin::fortran
