#include "recovery/shared_blocks.hpp"

#include <fmt/format.h>
#include <tocsin/recovery.h>

#include <array>

#include "base/checksum.hpp"
#include "recovery/errors.hpp"

namespace tocsin::recovery {
namespace {

// Every rank receives them all. A job that has more, which takes scattered ids, is not checked.
constexpr std::uint64_t ranges_max = 1 << 22;

struct ProtectedRange {
  int rank = 0;
  BlockRange ids;
  static auto fields(auto& self) { return std::tie(self.rank, self.ids); }
};

struct Fingerprint {
  BlockId id = 0;
  int rank = 0;
  std::uint64_t checksum = 0;
  static auto fields(auto& self) { return std::tie(self.id, self.rank, self.checksum); }
};

std::uint64_t sum_over_ranks(Communicator& comm, std::uint64_t own) {
  std::array sum{own};
  allreduce(comm, messaging::Operator::sum, sum);
  return sum[0];
}

}  // namespace

void SharedBlocks::survey(Communicator& comm, const BlockMap& blocks, std::vector<BlockRange> ids) {
  surveyed_.reset();
  weights_.clear();
  std::vector<ProtectedRange> own;
  if (sum_over_ranks(comm, ids.size()) <= ranges_max) {
    for (const BlockRange& range : ids) own.push_back({comm.rank(), range});
  }
  // The lowest rank of an id weighs as much as all the others together. They come in order of rank.
  for (const auto& [rank, range] : allgather_items(comm, own)) {
    if (rank == comm.rank()) continue;
    for (auto block = blocks.lower_bound(range.first);
         block != blocks.end() && block->first <= range.last; ++block) {
      std::uint64_t& weight = weights_[block->first];
      weight = rank < comm.rank() || weight == 1 ? 1 : weight - 1;
    }
  }
  is_any_shared_ = sum_over_ranks(comm, weights_.size()) > 0;
  surveyed_ = std::move(ids);
}

void SharedBlocks::compare(Communicator& comm, const BlockMap& blocks) const {
  if (!is_any_shared_) return;
  std::uint64_t sum = 0;
  for (const auto& [id, weight] : weights_) {
    sum += weight * checksum(wire::encode(Fingerprint{id, 0, checksum(blocks.at(id))}));
  }
  if (sum_over_ranks(comm, sum) != 0) report_difference(comm, blocks);
}

void SharedBlocks::report_difference(Communicator& comm, const BlockMap& blocks) const {
  std::vector<Fingerprint> own;
  own.reserve(weights_.size());
  for (const auto& [id, weight] : weights_)
    own.push_back({id, comm.rank(), checksum(blocks.at(id))});
  std::map<BlockId, Fingerprint> firsts;
  std::string problem = "a block changed while it was being saved";
  for (const Fingerprint& next : allgather_items(comm, own)) {
    const Fingerprint& first = firsts.try_emplace(next.id, next).first->second;
    if (first.checksum == next.checksum) continue;
    problem = fmt::format(
        "ranks {} and {} hold different bytes in block {}. Ids are global, so give each rank's own "
        "state an id of its own",
        first.rank, next.rank, next.id);
    break;
  }
  throw RecoveryError(TOCSIN_ERR_USAGE, problem);
}

}  // namespace tocsin::recovery
