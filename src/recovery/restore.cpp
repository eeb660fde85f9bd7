#include "recovery/restore.hpp"

#include <fmt/format.h>
#include <tocsin/recovery.h>

#include <array>
#include <map>
#include <set>

#include "base/mapping.hpp"
#include "recovery/block_exchange.hpp"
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

// From a rank that needs these blocks, to the rank that reads their shard.
struct BlockRequest {
  std::uint32_t shard = 0;
  std::vector<BlockId> ids;
  static auto fields(auto& self) { return std::tie(self.shard, self.ids); }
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
  // The same for all shards of the version. Collective.
  void fetch_or_receive(const std::vector<ShardLocation>& locations);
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
  using BlocksByShard = std::map<std::uint32_t, std::vector<BlockId>>;

  [[nodiscard]] BlocksByShard plan(const std::vector<ShardLocation>& locations) const;
  [[nodiscard]] bool is_most_of(const store::ShardInfo& shard,
                                const std::vector<BlockId>& ids) const;
  void read_shards(const BlocksByShard& shards, const std::vector<ShardLocation>& locations);
  void keep_missing(const SavedBlocks& blocks);
  // Returns why it failed, or nothing.
  [[nodiscard]] std::string take(store::Fetch fetch, store::Reply reply);

  Communicator& comm_;
  CheckpointClient& server_;
  const BlockMap& blocks_;
  std::set<BlockId> missing_blocks_;
  std::vector<Mapping> mappings_;
  std::map<std::uint32_t, SavedBlocks> shards_;  // Those that this rank has read.
  SavedBlocks found_;
  std::vector<std::string> failures_;
};

void ShardFetcher::fetch_from(const std::vector<ShardLocation>& locations) {
  read_shards(plan(locations), locations);
}

void ShardFetcher::fetch_or_receive(const std::vector<ShardLocation>& locations) {
  const ShardReaders readers(comm_);
  BlocksByShard to_read = plan(locations);
  std::map<int, std::vector<BlockRequest>> requests;
  for (const ShardLocation& location : locations) {
    const auto shard = to_read.find(location.info.key.number);
    if (shard == to_read.end() || is_most_of(location.info, shard->second)) continue;
    const int reader = readers.reader_of(location);
    if (reader == comm_.rank()) continue;
    requests[reader].push_back({shard->first, std::move(shard->second)});
    to_read.erase(shard);
  }
  requests = exchange_items(comm_, requests);
  for (const auto& [rank, shards] : requests) {
    for (const auto& [number, ids] : shards) to_read.try_emplace(number);
  }
  read_shards(to_read, locations);

  std::map<int, SavedBlocks> answers;
  for (const auto& [rank, shards] : requests) {
    for (const auto& [number, ids] : shards) {
      const SavedBlocks& read =
          shards_[number];  // Empty after a failure, which every rank will hear of.
      for (const BlockId id : ids) {
        if (const auto block = read.find(id); block != read.end()) answers[rank].insert(*block);
      }
    }
  }
  auto [memory, received] = exchange_blocks(comm_, answers);
  mappings_.push_back(std::move(memory));
  keep_missing(received);
}

// A rank that fetches only such shards gets at most twice what it needs.
bool ShardFetcher::is_most_of(const store::ShardInfo& shard,
                              const std::vector<BlockId>& ids) const {
  std::uint64_t needed = 0;
  for (const BlockId id : ids) needed += blocks_.at(id).size();
  return 2 * needed >= (shard.original ? shard.original->size : shard.size);
}

void ShardFetcher::read_shards(const BlocksByShard& shards,
                               const std::vector<ShardLocation>& locations) {
  std::vector<store::Fetch> fetches;
  std::map<std::uint32_t, std::size_t> positions;
  for (const auto& [node, info] : locations) {
    if (!shards.contains(info.key.number) || shards_.contains(info.key.number)) continue;
    const auto [position, is_new] = positions.try_emplace(info.key.number, fetches.size());
    if (is_new) fetches.push_back({info.key});
    if (node) fetches[position->second].holders.push_back(*node);
  }
  for (std::span<const store::Fetch> rest(fetches); !rest.empty();) {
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

ShardFetcher::BlocksByShard ShardFetcher::plan(const std::vector<ShardLocation>& locations) const {
  std::set<BlockId> unplanned = missing_blocks_;
  BlocksByShard planned;
  for (const auto& [node, info] : locations) {
    for (const auto& [first, last] :
         wire::decode<std::vector<BlockRange>>(info.summary).value_or(std::vector<BlockRange>{})) {
      for (auto id = unplanned.lower_bound(first); id != unplanned.end() && *id <= last;) {
        planned[info.key.number].push_back(*id);
        id = unplanned.erase(id);
      }
    }
  }
  return planned;
}

void ShardFetcher::keep_missing(const SavedBlocks& blocks) {
  for (const auto& [id, block] : blocks) {
    if (missing_blocks_.erase(id) > 0) found_[id] = block;
  }
}

std::string ShardFetcher::take(store::Fetch fetch, store::Reply reply) {
  for (;; reply = server_.call(fetch, &comm_)) {
    if (!reply.file) return reply.response.failure_text;
    Mapping contents = Mapping::populated(reply.file.get(), 0, reply.response.size, false);
    if (!contents) throw_system_error("map a checkpoint");
    if (!has_shard_checksum(contents.bytes(), reply.response.checksum)) {
      if (std::exchange(fetch.recheck, true)) return "a shard keeps arriving damaged";
      continue;
    }
    auto saved = decode_shard(contents.bytes());
    if (!saved) return "the checkpoint was not saved by tocsin_checkpoint";
    mappings_.push_back(std::move(contents));
    keep_missing(shards_[fetch.key.number] = std::move(*saved));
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

// Through a window, a rank's next step could reach a block that another has yet to fill.
void await_copies_of_all(Communicator& comm) {
  try {
    std::array<std::uint64_t, 1> nothing{};
    allreduce(comm, messaging::Operator::bitwise_or, nothing);
  } catch (const Interrupted&) {
    // A restore that has touched the blocks must not fail. The program's next call meets the fault.
  }
}

}  // namespace

RankHistory restore(Communicator& comm, CheckpointClient& server, const BlockMap& blocks,
                    RestoreScope scope, const RankHistory& history, bool repeats) {
  std::string failure = "its shards keep disappearing";
  for (int round = 0; round < rounds_max; ++round) {
    VersionDiscovery discovery(comm, server, history);
    const auto version = discovery.find_newest(scope);
    // The program may be restoring in steps, as sizes and then blocks, so it has to begin again.
    if (repeats && version.value_or(store::Version{}) != history.restored) {
      comm.revoke();
      throw Interrupted{messaging::Status::revocation()};
    }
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
      fetcher.fetch_or_receive(locations);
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
    await_copies_of_all(comm);
    return {comm.group()->nodes(), *version, *version, discovery.fresh_stamp()};
  }
  throw RecoveryError(TOCSIN_ERR_SYSTEM, "the checkpoint cannot be fetched: " + failure);
}

}  // namespace tocsin::recovery
