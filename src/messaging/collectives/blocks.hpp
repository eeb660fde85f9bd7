#pragma once

#include <span>

#include "messaging/datatypes/buffer.hpp"
#include "messaging/datatypes/integer_array.hpp"

namespace tocsin::messaging::collectives {

// One buffer for each rank, in any of MPI's three forms: equal blocks, counts with displacements,
// or a datatype for each block. It owns nothing, and is needed only while a schedule is being
// built.
template <typename Memory>
class BlocksOf {
 public:
  using Block = TypedMemory<Memory>;

  // For an argument that is significant only at the root.
  BlocksOf() = default;
  // Equal blocks, one after another.
  explicit BlocksOf(Block first) : first_(first) {}
  BlocksOf(Memory* base, IntegerArray counts, IntegerArray displacements, const Datatype& type)
      : first_{base, 0, &type}, counts_(counts), displacements_(displacements) {}
  explicit BlocksOf(std::span<const Block> listed) : listed_(listed.data()) {}

  [[nodiscard]] bool equal() const { return counts_.is_null() && listed_ == nullptr; }

  [[nodiscard]] Block operator[](int rank) const {
    if (listed_ != nullptr) return listed_[rank];
    if (!counts_.is_null()) return first_.slice(displacements_[rank], counts_[rank]);
    return run(rank, 1);
  }
  // Consecutive equal blocks as a single buffer.
  [[nodiscard]] Block run(int first_rank, int ranks) const {
    return first_.slice(first_rank * static_cast<std::ptrdiff_t>(first_.count),
                        ranks * first_.count);
  }

 private:
  Block first_;
  IntegerArray counts_;
  IntegerArray displacements_;
  const Block* listed_ = nullptr;
};

using Blocks = BlocksOf<void>;
using ConstBlocks = BlocksOf<const void>;

}  // namespace tocsin::messaging::collectives
