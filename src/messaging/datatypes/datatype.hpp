// The memory layout of one item. A datatype is immutable. Its name, attributes, committed flag and
// envelope are kept by the MPI binding.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "messaging/datatypes/predefined.hpp"

namespace tocsin::messaging {

class Datatype;
using DatatypeRef = std::shared_ptr<const Datatype>;

// Every MPI type constructor reduces to a list of these: `blocks` blocks, `stride` bytes apart,
// each of `length` consecutive items.
struct TypeRun {
  DatatypeRef item;
  std::ptrdiff_t offset = 0;
  std::size_t length = 1;
  std::size_t blocks = 1;
  std::ptrdiff_t stride = 0;
};

struct Bounds {
  std::ptrdiff_t lower = 0;
  std::ptrdiff_t upper = 0;

  [[nodiscard]] std::ptrdiff_t extent() const { return upper - lower; }
};

class Datatype : public std::enable_shared_from_this<Datatype> {
 public:
  // Whether the extent is rounded up to the components' alignment, as for a C struct.
  enum class Padding { none, to_alignment };

  // The data of one item as pieces of one size, in the order in which they are packed. For example,
  // blocks of 2, 1 and 3 doubles are six units of 8 bytes.
  struct Units {
    std::size_t size = 0;
    std::vector<std::uint32_t> offsets;  // From the true lower bound.
  };

  Datatype(Predefined name, std::size_t size, std::size_t alignment);
  Datatype(std::vector<TypeRun> runs, Padding padding, std::optional<Predefined> name = {});
  Datatype(const Datatype& original, Bounds resized_to);

  // Keeps the type alive for an operation that may outlast the application's handle. For a
  // predefined type this needs no atomic instruction.
  [[nodiscard]] DatatypeRef share() const {
    return name_ ? DatatypeRef(DatatypeRef(), this) : shared_from_this();
  }

  [[nodiscard]] std::optional<Predefined> name() const { return name_; }
  // The bytes of data in one item.
  [[nodiscard]] std::size_t size() const { return size_; }
  [[nodiscard]] Bounds bounds() const { return bounds_; }
  [[nodiscard]] std::ptrdiff_t extent() const { return bounds_.extent(); }
  // From the first byte of data to the last, whatever the bounds were resized to.
  [[nodiscard]] Bounds true_bounds() const { return true_bounds_; }
  // Empty for a scalar.
  [[nodiscard]] std::span<const TypeRun> runs() const { return runs_; }
  // There are offsets only if the runs are a list of short blocks, like the halo of an unstructured
  // mesh. Packing by units needs no branch on each block's length, which could not be predicted.
  [[nodiscard]] const Units& units() const { return units_; }

  // Whether `count` items form one packed range, starting at `true_bounds().lower`.
  [[nodiscard]] bool contiguous(std::size_t count) const {
    return dense_ && (count <= 1 || extent() == static_cast<std::ptrdiff_t>(size_));
  }

  // Whether any number of items form one packed range that starts at the buffer's base.
  [[nodiscard]] bool is_array() const { return contiguous(2) && true_bounds_.lower == 0; }

  // The number of scalars in the first `bytes` of packed data. Empty if that would split a scalar.
  [[nodiscard]] std::optional<std::size_t> scalars_in(std::size_t bytes) const;
  // The inverse.
  [[nodiscard]] std::size_t bytes_in(std::size_t scalars) const;

 private:
  void append(TypeRun run);
  void list_units();

  std::size_t size_ = 0;
  Bounds bounds_;
  Bounds true_bounds_;
  bool dense_ = true;
  std::optional<Predefined> name_;
  // An explicitly set bound overrides the natural bounds in every type derived from this one.
  bool lower_pinned_ = false;
  bool upper_pinned_ = false;
  std::size_t alignment_ = 1;
  std::size_t scalars_ = 0;
  std::vector<TypeRun> runs_;
  Units units_;
};

}  // namespace tocsin::messaging
