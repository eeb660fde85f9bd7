#include "recovery/restore.hpp"

#include <fmt/format.h>
#include <tocsin/recovery.h>

#include <array>
#include <map>
#include <set>

#include "base/mapping.hpp"
#include "recovery/errors.hpp"

namespace tocsin::recovery {
namespace {

// Each retry follows the loss of a shard, so only a node that has no room for one exhausts the
// rounds.
constexpr int rounds_max = 8;
constexpr std::size_t fetches_at_once = 32;

// Each field is true if it holds at any rank.
struct RestoreCheck {
  bool has_missing_blocks;  // A protected block is in none of the shards that were listed.
  bool fetch_failed;        // A shard was damaged or gone. The servers know, so a new search will
                            // differ.
  bool mismatched;
  bool has_protected_blocks;
};

// Fetches and verifies the blocks that one rank needs from one version.
class ShardFetcher {
 public:
  ShardFetcher(Communicator& comm, CheckpointClient& server, const BlockMap& blocks)
      : comm_(comm), server_(server), blocks_(blocks) {
    for (const auto& [id, bytes] : blocks) missing_blocks_.insert(missing_blocks_.end(), id);
  }

  // Fetches each missing block that one of these shards contains.
  void fetch_from(const std::vector<ShardLocation>& locations);
  // Tries a shard whose blocks are not known, if any are missing. The server works out where it is.
  void try_shard(const store::ShardKey& key);

  // Collective.
  [[nodiscard]] RestoreCheck check_all_ranks() const;
  [[nodiscard]] std::vector<std::string> mismatch() const;
  [[nodiscard]] const std::vector<std::string>& failures() const { return failures_; }

  void copy_out() const {
    for (const auto& [id, block] : found_) block.copy_to(blocks_.at(id).data());
  }

 private:
  [[nodiscard]] std::vector<store::Fetch> plan(const std::vector<ShardLocation>& locations) const;
  // Returns why it failed, or nothing.
  [[nodiscard]] std::string take(store::Fetch fetch, store::Reply reply);

  Communicator& comm_;
  CheckpointClient& server_;
  const BlockMap& blocks_;
  std::set<BlockId> missing_blocks_;
  std::vector<Mapping> mappings_;
  std::map<BlockId, SavedBlock> found_;
  std::vector<std::string> failures_;
};

void ShardFetcher::fetch_from(const std::vector<ShardLocation>& locations) {
  const std::vector<store::Fetch> fetches = plan(locations);
  for (std::span rest(fetches); !rest.empty();) {
    const std::span batch = rest.first(std::min(fetches_at_once, rest.size()));
    rest = rest.subspan(batch.size());
    auto replies = server_.call_all({batch.begin(), batch.end()}, comm_);
    for (std::size_t index = 0; index < batch.size(); ++index) {
      std::string failure = take(batch[index], std::move(replies[index]));
      if (!failure.empty()) failures_ = {std::move(failure)};
    }
  }
}

void ShardFetcher::try_shard(const store::ShardKey& key) {
  if (missing_blocks_.empty() || !failures_.empty()) return;
  static_cast<void>(take({key}, server_.call(store::Fetch{key}, &comm_)));
}

std::vector<store::Fetch> ShardFetcher::plan(const std::vector<ShardLocation>& locations) const {
  std::set<BlockId> unplanned = missing_blocks_;
  std::map<std::uint32_t, store::Fetch> by_number;
  for (const auto& [node, info] : locations) {
    for (const auto& [first, last] :
         wire::decode<std::vector<BlockRange>>(info.summary).value_or(std::vector<BlockRange>{})) {
      for (auto id = unplanned.lower_bound(first); id != unplanned.end() && *id <= last;) {
        by_number[info.key.number].key = info.key;
        id = unplanned.erase(id);
      }
    }
    const auto fetch = by_number.find(info.key.number);
    if (fetch != by_number.end() && node) fetch->second.holders.push_back(*node);
  }
  std::vector<store::Fetch> fetches;
  fetches.reserve(by_number.size());
  for (auto& [number, fetch] : by_number) fetches.push_back(std::move(fetch));
  return fetches;
}

std::string ShardFetcher::take(store::Fetch fetch, store::Reply reply) {
  for (;; reply = server_.call(fetch, &comm_)) {
    if (!reply.file) return reply.response.failure_text;
    Mapping contents = Mapping::populated(reply.file.get(), 0, reply.response.size, false);
    if (!contents) throw_system_error("map a checkpoint");
    if (checksum(contents.bytes()) != reply.response.checksum) {
      if (std::exchange(fetch.recheck, true)) return "a shard keeps arriving damaged";
      continue;
    }
    auto saved = decode_shard(contents.bytes());
    if (!saved) return "the checkpoint was not saved by tocsin_checkpoint";
    mappings_.push_back(std::move(contents));
    for (auto& [id, block] : *saved) {
      if (missing_blocks_.erase(id) > 0) found_[id] = std::move(block);
    }
    return {};
  }
}

std::vector<std::string> ShardFetcher::mismatch() const {
  if (!missing_blocks_.empty()) {
    return {fmt::format("has no block {}, which rank {} protects", *missing_blocks_.begin(),
                        comm_.rank())};
  }
  for (const auto& [id, block] : found_) {
    if (block.size == blocks_.at(id).size()) continue;
    return {fmt::format("has {} bytes in block {}, but rank {} protects {}", block.size, id,
                        comm_.rank(), blocks_.at(id).size())};
  }
  return {};
}

RestoreCheck ShardFetcher::check_all_ranks() const {
  std::array<std::uint64_t, 4> flags{!missing_blocks_.empty(), !failures_.empty(),
                                     !mismatch().empty(), !blocks_.empty()};
  allreduce(comm_, messaging::Operator::bitwise_or, flags);
  return {flags[0] != 0, flags[1] != 0, flags[2] != 0, flags[3] != 0};
}

}  // namespace

RankHistory restore(Communicator& comm, CheckpointClient& server, const BlockMap& blocks,
                    RestoreScope scope, const RankHistory& history) {
  std::string failure = "its shards keep disappearing";
  for (int round = 0; round < rounds_max; ++round) {
    VersionDiscovery discovery(comm, server, history);
    const auto version = discovery.find_newest(scope);
    if (!version) return {comm.group()->nodes(), {}, {}, discovery.fresh_stamp()};

    ShardFetcher fetcher(comm, server, blocks);
    fetcher.fetch_from(discovery.local_locations(*version));
    if (version->shard_count == static_cast<std::uint32_t>(comm.size())) {
      fetcher.try_shard({*version, static_cast<std::uint32_t>(comm.rank())});
    }
    RestoreCheck check = fetcher.check_all_ranks();
    // Otherwise the program would go on from that step with whatever its memory happens to hold.
    if (!check.has_protected_blocks) {
      throw RecoveryError(
          TOCSIN_ERR_USAGE,
          fmt::format("no rank has anywhere to put checkpoint {}: call tocsin_protect first",
                      version->label));
    }
    if (check.has_missing_blocks && !check.fetch_failed) {
      const std::vector<ShardLocation> locations = discovery.all_locations(*version);
      if (locations.empty()) continue;
      fetcher.fetch_from(locations);
      check = fetcher.check_all_ranks();
    }
    if (check.fetch_failed) {
      failure = allgather_items(comm, fetcher.failures()).front();
      continue;
    }
    if (check.mismatched) {
      throw RecoveryError(
          TOCSIN_ERR_MISMATCH,
          fmt::format("checkpoint {} {}. If it is another model's, use another folder",
                      version->label, allgather_items(comm, fetcher.mismatch()).front()));
    }
    fetcher.copy_out();
    return {comm.group()->nodes(), *version, *version, discovery.fresh_stamp()};
  }
  throw RecoveryError(TOCSIN_ERR_SYSTEM, "the checkpoint cannot be fetched: " + failure);
}

}  // namespace tocsin::recovery
