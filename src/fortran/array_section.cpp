#include "fortran/array_section.hpp"

#include <dlfcn.h>
#include <pthread.h>

#include <algorithm>
#include <cstdio>
#include <cstring>
#include <span>

#include "fortran/known_compiler.hpp"

namespace tocsin::fortran {
namespace {

using Dimensions = std::span<const ArrayDescriptor::Dimension>;

Dimensions dimensions_of(const ArrayDescriptor& array) {
  return {array.dimensions, static_cast<std::size_t>(array.rank)};
}

std::span<std::byte> find_own_stack() {
  pthread_attr_t attributes;
  if (::pthread_getattr_np(::pthread_self(), &attributes) != 0) return {};
  void* lowest = nullptr;
  std::size_t size = 0;
  ::pthread_attr_getstack(&attributes, &lowest, &size);
  ::pthread_attr_destroy(&attributes);
  return {static_cast<std::byte*>(lowest), size};
}

// Only the callers' frames count, since the heap may grow into the room of a stack with no limit.
bool is_on_own_stack(const std::byte* address) {
  thread_local const std::span<std::byte> stack = find_own_stack();
  const auto* frame = static_cast<const std::byte*>(__builtin_frame_address(0));
  return stack.data() <= frame && frame <= address && address < stack.data() + stack.size();
}

bool is_static(const std::byte* address) {
  Dl_info object{};
  return ::dladdr(address, &object) != 0;
}

// The bytes that a stride of one stands for. In a pointer to a component, as after p => cells%x,
// that is the record's size, which `span` holds. But gfortran leaves any bits in the `span` of an
// array that an intrinsic has allocated, as in a = reshape(...), and copies them to its sections.
// So on the heap `span` can be believed only from a version that is known not to do that.
std::ptrdiff_t unit_of(const ArrayDescriptor& array) {
  const auto element = static_cast<std::ptrdiff_t>(array.element_size);
  const bool has_span =
      array.span > element &&
      (is_on_own_stack(array.base) || is_static(array.base) || is_all_from_gfortran_12());
  return has_span ? array.span : element;
}

// The last extent of an assumed-size array is negative, and such an array has no gaps.
bool has_gaps(const ArrayDescriptor& array) {
  // The bounds of an array that is not allocated mean nothing.
  if (array.base == nullptr || array.rank == 0) return false;
  bool found = false;
  const std::ptrdiff_t unit = unit_of(array);
  auto dense_stride = static_cast<std::ptrdiff_t>(array.element_size);
  for (const auto& [stride, lower, upper] : dimensions_of(array)) {
    if (upper < lower) return false;
    found = found || (upper > lower && stride * unit != dense_stride);
    dense_stride *= upper - lower + 1;
  }
  return found;
}

// Calls `visit` with each element's distance from the first, in Fortran's order.
template <typename Visit>
void each_element(std::ptrdiff_t unit, Dimensions dimensions, std::ptrdiff_t at,
                  const Visit& visit) {
  if (dimensions.empty()) return visit(at);
  const auto& [stride, lower, upper] = dimensions.back();
  for (std::ptrdiff_t index = lower; index <= upper; ++index, at += stride * unit)
    each_element(unit, dimensions.first(dimensions.size() - 1), at, visit);
}

// Whether packing an item of the datatype, which has no gaps, leaves each byte in its place. Each
// pass checks one byte of the bytes' own offsets.
bool keeps_order(MPI_Datatype datatype, int size) {
  std::vector<unsigned char> item(size);
  std::vector<unsigned char> packed(size);
  for (int shift = 0; shift < 32 && (size - 1) >> shift > 0; shift += 8) {
    for (int offset = 0; offset < size; ++offset) item[offset] = offset >> shift;
    int position = 0;
    PMPI_Pack(item.data(), 1, datatype, packed.data(), size, &position, MPI_COMM_SELF);
    if (packed != item) return false;
  }
  return true;
}

void refuse(const char* what) {
  std::fprintf(stderr, "tocsin: an array section with gaps was passed %s. Copy it first.\n", what);
  PMPI_Abort(MPI_COMM_WORLD, MPI_ERR_BUFFER);
}

}  // namespace

PackedSection::PackedSection(const ArrayDescriptor& array, bool is_written) : array_(array) {
  if (!has_gaps(array)) return;
  each_element(unit_of(array), dimensions_of(array), 0, [&](std::ptrdiff_t at) {
    packed_.insert(packed_.end(), array.base + at, array.base + at + array.element_size);
  });
  if (is_written) before_ = packed_;
}

PackedSection::~PackedSection() {
  if (before_.empty()) return;
  std::size_t next = 0;
  each_element(unit_of(array_), dimensions_of(array_), 0, [&](std::ptrdiff_t at) {
    for (std::byte& byte : std::span(array_.base + at, array_.element_size)) {
      if (packed_[next] != before_[next]) byte = packed_[next];
      ++next;
    }
  });
}

TypedSection::TypedSection(const ArrayDescriptor& array, MPI_Count count, MPI_Datatype datatype)
    : count_(static_cast<int>(count)), large_count_(count), datatype_(datatype) {
  if (count <= 0 || !has_gaps(array)) return;
  int size = 0;
  MPI_Aint lower = 0;
  MPI_Aint extent = 0;
  PMPI_Type_size(datatype, &size);
  PMPI_Type_get_extent(datatype, &lower, &extent);
  MPI_Aint true_lower = 0;
  MPI_Aint true_extent = 0;
  PMPI_Type_get_true_extent(datatype, &true_lower, &true_extent);
  if (lower != 0 || extent != size || true_lower != 0 || true_extent != size ||
      !keeps_order(datatype, size)) {
    refuse("to a nonblocking call, with a datatype that has gaps or reorders its items");
  }

  std::vector<MPI_Aint> places;
  std::vector<int> lengths;
  auto left = static_cast<std::size_t>(count) * size;
  each_element(unit_of(array), dimensions_of(array), 0, [&](std::ptrdiff_t at) {
    if (left == 0) return;
    places.push_back(at);
    left -= lengths.emplace_back(std::min(left, array.element_size));
  });
  PMPI_Type_create_hindexed(static_cast<int>(places.size()), lengths.data(), places.data(),
                            MPI_BYTE, &datatype_);
  PMPI_Type_commit(&datatype_);
  large_count_ = count_ = 1;
  owns_datatype_ = true;
}

TypedSection::~TypedSection() {
  if (owns_datatype_) PMPI_Type_free(&datatype_);
}

void* without_gaps(const ArrayDescriptor& array) {
  if (has_gaps(array)) refuse("to a nonblocking collective, one-sided or file call");
  return array.base;
}

}  // namespace tocsin::fortran
