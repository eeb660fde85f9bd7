#pragma once

#include <map>
#include <optional>
#include <vector>

#include "recovery/collectives.hpp"
#include "recovery/shard_format.hpp"

namespace tocsin::recovery {

// Checks that ranks which protect the same id hold the same bytes in it. A restore takes a block
// from any shard that has it, so a rank would otherwise get another's state, and no error.
class SharedBlocks {
 public:
  // Whether this rank has other ids than at the last `survey`, or there has been none.
  [[nodiscard]] bool needs_survey(const std::vector<BlockRange>& ids) const {
    return ids != surveyed_;
  }
  void forget() { surveyed_.reset(); }

  // Collective. Finds the ids that several ranks protect.
  void survey(Communicator& comm, const BlockMap& blocks, std::vector<BlockRange> ids);
  // Collective, unless there are none. Throws RecoveryError at all ranks if one differs.
  void compare(Communicator& comm, const BlockMap& blocks) const;

 private:
  [[noreturn]] void report_difference(Communicator& comm, const BlockMap& blocks) const;

  std::optional<std::vector<BlockRange>> surveyed_;
  // The weights of one id add up to zero over its ranks, and so do equal checksums times those.
  std::map<BlockId, std::uint64_t> weights_;
  bool is_any_shared_ = false;
};

}  // namespace tocsin::recovery
