#include "fortran/array_section.hpp"

#include <algorithm>
#include <cstdio>
#include <cstring>
#include <span>

namespace tocsin::fortran {
namespace {

using Dimensions = std::span<const ArrayDescriptor::Dimension>;

Dimensions dimensions_of(const ArrayDescriptor& array) {
  return {array.dimensions, static_cast<std::size_t>(array.rank)};
}

// The last extent of an assumed-size array is negative, and such an array has no gaps.
bool has_gaps(const ArrayDescriptor& array) {
  if (array.base == nullptr) return false;  // It is not allocated, so its bounds mean nothing.
  bool found = false;
  std::ptrdiff_t dense_stride = 1;
  for (const auto& [stride, lower, upper] : dimensions_of(array)) {
    if (upper < lower) return false;
    found = found || (upper > lower && stride != dense_stride);
    dense_stride *= upper - lower + 1;
  }
  return found;
}

// Calls `visit` with each element's distance from the first, in Fortran's order.
template <typename Visit>
void each_element(const ArrayDescriptor& array, Dimensions dimensions, std::ptrdiff_t at,
                  const Visit& visit) {
  if (dimensions.empty()) return visit(at);
  const auto& [stride, lower, upper] = dimensions.back();
  for (std::ptrdiff_t index = lower; index <= upper;
       ++index, at += stride * static_cast<std::ptrdiff_t>(array.element_size)) {
    each_element(array, dimensions.first(dimensions.size() - 1), at, visit);
  }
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
  each_element(array, dimensions_of(array), 0, [&](std::ptrdiff_t at) {
    packed_.insert(packed_.end(), array.base + at, array.base + at + array.element_size);
  });
  if (is_written) before_ = packed_;
}

PackedSection::~PackedSection() {
  if (before_.empty()) return;
  std::size_t next = 0;
  each_element(array_, dimensions_of(array_), 0, [&](std::ptrdiff_t at) {
    for (std::byte& byte : std::span(array_.base + at, array_.element_size)) {
      if (packed_[next] != before_[next]) byte = packed_[next];
      ++next;
    }
  });
}

TypedSection::TypedSection(const ArrayDescriptor& array, int count, MPI_Datatype datatype)
    : count_(count), datatype_(datatype) {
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
  each_element(array, dimensions_of(array), 0, [&](std::ptrdiff_t at) {
    if (left == 0) return;
    places.push_back(at);
    left -= lengths.emplace_back(std::min(left, array.element_size));
  });
  PMPI_Type_create_hindexed(static_cast<int>(places.size()), lengths.data(), places.data(),
                            MPI_BYTE, &datatype_);
  PMPI_Type_commit(&datatype_);
  count_ = 1;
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
