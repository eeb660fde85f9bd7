// tocsin_protect, for Fortran. It takes the array's descriptor, because a compiler would otherwise
// pass a section with gaps as a copy, and free that on return.
#include <tocsin/recovery.h>

#include <cstddef>
#include <cstdint>
#include <span>

namespace {

// ISO_Fortran_binding.h's CFI_cdesc_t, as far as gfortran and flang agree. Only the first `rank`
// dimensions exist.
struct CDescriptor {
  void* base;
  std::size_t element_size;
  std::int32_t version;
  std::uint8_t rank;
  struct Dimension {
    std::ptrdiff_t lower;
    std::ptrdiff_t extent;  // Negative for the last of an assumed-size array, which has no gaps.
    std::ptrdiff_t stride;  // In bytes.
  } dimensions[15];
};

bool has_gaps(const CDescriptor& array) {
  bool found = false;
  auto dense_stride = static_cast<std::ptrdiff_t>(array.element_size);
  for (const auto& [lower, extent, stride] : std::span(array.dimensions, array.rank)) {
    if (extent <= 0) return false;
    found = found || (extent > 1 && stride != dense_stride);
    dense_stride *= extent;
  }
  return found;
}

}  // namespace

// A null pointer is refused, with a text that names this case too.
extern "C" int tocsin_protect_array(std::int64_t id, const void* descriptor, std::size_t size) {
  const auto& array = *static_cast<const CDescriptor*>(descriptor);
  return tocsin_protect(id, has_gaps(array) ? nullptr : array.base, size);
}
