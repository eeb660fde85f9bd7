#include "recovery/version_discovery.hpp"

#include <fmt/format.h>
#include <tocsin/recovery.h>

#include <algorithm>
#include <array>

#include "recovery/errors.hpp"
#include "store/wording.hpp"

namespace tocsin::recovery {
namespace {

using messaging::Operator;
using store::Stamp;
using store::Version;

constexpr std::size_t word_bits = 64;

}  // namespace

VersionDiscovery::VersionDiscovery(Communicator& comm, CheckpointClient& server,
                                   const RankHistory& history)
    : comm_(comm),
      server_(server),
      history_(history),
      here_(comm.engine().self().node),
      working_nodes_(comm.group()->nodes()) {
  if (*std::ranges::find(comm.members(), here_, &ProcessId::node) == comm.engine().self()) {
    queried_nodes_.push_back(here_);
  }
}

std::optional<Version> VersionDiscovery::find_newest(RestoreScope scope) {
  auto version = search_memory();
  if (working_nodes_.size() < comm_.engine().agent_client().seat_count()) {
    if (is_conclusive(version.value_or(Version{}))) return version;
    add_nodes_without_ranks();
    version = search_memory();
  }
  if (!version && !server_.folder().empty()) return search_disk(scope);
  if (!version && newest_committed_ != 0 && scope == RestoreScope::confirmed) {
    report_loss(committed_completeness_.version, committed_completeness_.missing);
  }
  return version;
}

// Whether it is certain that the nodes without ranks cannot complete a version newer than `found`.
// They need not be asked which version is confirmed, since every node knows that.
bool VersionDiscovery::is_conclusive(const Version& found) {
  // Either a newer version would need a shard from this rank, which has saved none; or every shard
  // of such a version is still on the node that saved it, and those nodes have all been queried.
  const bool has_proof =
      !history_.nodes.empty() &&
      (found >= history_.latest ||
       (found >= history_.restored && std::ranges::includes(working_nodes_, history_.nodes)));
  std::array<std::uint64_t, 1> proved{has_proof && (found || newest_committed_ == 0)};
  allreduce(comm_, Operator::maximum, proved);
  return proved[0] != 0;
}

void VersionDiscovery::add_nodes_without_ranks() {
  if (std::exchange(queries_all_nodes_, true)) return;
  const std::size_t node_count = comm_.engine().agent_client().seat_count();
  for (std::size_t index = comm_.rank(); index < node_count; index += comm_.size()) {
    const NodeId node = node_at(index);
    if (!std::ranges::binary_search(working_nodes_, node)) queried_nodes_.push_back(node);
  }
}

std::optional<Version> VersionDiscovery::search_memory() {
  update_locations();
  for (Stamp limit = UINT64_MAX;;) {
    Version newest = committed_.stamp < limit ? committed_ : Version{};
    for (const ShardLocation& location : locations_) {
      const Version& version = location.info.key.version;
      if (version.stamp < limit) newest = std::max(newest, version);
    }
    std::array<std::uint64_t, 4> maxima{
        newest.stamp, newest.shard_count, committed_.stamp,
        std::max({store::time_of_day(), history_.next_stamp + 1, newest_search_ + 1})};
    allreduce(comm_, Operator::maximum, maxima);
    const auto [stamp, shard_count, committed, now] = maxima;
    newest_committed_ = committed;
    fresh_stamp_ = std::max({fresh_stamp_, stamp + 1, committed + 1, now});
    if (stamp == 0 || stamp < committed) return std::nullopt;

    const Completeness completeness = check_completeness(stamp, shard_count);
    if (completeness.missing == 0) return completeness.version;
    if (stamp == committed) committed_completeness_ = completeness;
    limit = stamp;
  }
}

// The servers search among themselves, so one rank asks. Each has been told its folder by the rank
// that queried it.
std::optional<Version> VersionDiscovery::search_disk(RestoreScope scope) {
  std::vector<store::SearchResult> results;
  if (comm_.rank() == 0) {
    const bool accepts_any = scope == RestoreScope::any;
    const store::LoadFromDisk request{fresh_stamp_, accepts_any, accepts_any};
    results.push_back(server_.call(request, &comm_).response.status.search_result);
  }
  const store::SearchResult result = allgather_items(comm_, results).front();
  fresh_stamp_ = std::max(fresh_stamp_, result.newest_stamp + 1);
  if (result.version) return result.version;
  if (!result.failure.empty()) {
    throw RecoveryError(TOCSIN_ERR_DISK,
                        scope == RestoreScope::any
                            ? result.failure
                            : result.failure +
                                  ". The newest checkpoint may be there. Resume without that "
                                  "node, or take what the others have with tocsin_restore_older");
  }
  if (!result.has_loss() || scope == RestoreScope::any) return std::nullopt;
  if (const std::string refusal = store::describe_refusal(result); !refusal.empty())
    throw RecoveryError(TOCSIN_ERR_LOST, refusal);
  report_loss(result.lost, result.lost_shards);
}

VersionDiscovery::Completeness VersionDiscovery::check_completeness(
    Stamp stamp, std::uint32_t shard_count_limit) {
  // The label, the shard count and the job, for ranks that have seen no shard. Then a bit for each
  // shard that a node holds, and another for each that cannot be rebuilt.
  const std::size_t bitmap_size = shard_count_limit / word_bits + 1;
  std::vector<std::uint64_t> words(3 + 2 * bitmap_size);
  const auto held = std::span(words).subspan(3, bitmap_size);
  const auto lost = std::span(words).last(bitmap_size);
  const auto describe = [&](const Version& version) {
    words[0] = version.label;
    words[1] = version.shard_count;
    words[2] = static_cast<std::uint64_t>(version.job);
  };
  const auto set_bit = [&](std::span<std::uint64_t> bits, std::uint32_t number) {
    if (number < shard_count_limit)
      bits[number / word_bits] |= std::uint64_t{1} << number % word_bits;
  };
  for (const ShardLocation& location : locations_) {
    const auto& [version, number] = location.info.key;
    if (version.stamp != stamp) continue;
    describe(version);
    set_bit(held, number);
  }
  if (committed_.stamp == stamp) {
    describe(committed_);
    for (const std::uint32_t number : numbers_in(lost_)) set_bit(lost, number);
  }
  allreduce(comm_, Operator::bitwise_or, words);

  const auto shard_count = static_cast<std::uint32_t>(words[1]);
  Completeness completeness{
      .version = {stamp, static_cast<std::int64_t>(words[0]), shard_count, JobId{words[2]}}};
  for (std::uint32_t number = 0; number < shard_count; ++number) {
    const auto is_in = [&](std::span<const std::uint64_t> bits) {
      return number < shard_count_limit &&
             (bits[number / word_bits] >> number % word_bits & 1) != 0;
    };
    if (!is_in(held) && (stamp != newest_committed_ || is_in(lost))) ++completeness.missing;
  }
  return completeness;
}

void VersionDiscovery::update_locations() {
  auto replies = query_nodes({});
  locations_.clear();
  lost_.clear();
  checkpoints::History history;
  for (const auto& [response, file] : replies) {
    committed_ = std::max(committed_, response.status.committed.version());
    history = std::max(history, response.status.history);
    newest_search_ = std::max(
        {newest_search_, response.status.search.id, response.status.history.newest().next});
  }
  // Watermarks only advance, so they go on naming a version that a restore has gone back past.
  if (history.voids(committed_)) committed_ = {};
  for (std::size_t index = 0; index < replies.size(); ++index) {
    store::Response& response = replies[index].response;
    if (response.status.committed.version() == committed_) {
      lost_ = unite(std::move(lost_), response.lost);
    }
    for (auto& info : response.shards) {
      if (!history.voids(info.key.version))
        locations_.push_back({queried_nodes_[index], std::move(info)});
    }
  }
}

std::vector<store::Reply> VersionDiscovery::query_nodes(const store::ShardRanges& absent) {
  std::vector<store::Operation> requests;
  requests.reserve(queried_nodes_.size());
  for (const NodeId node : queried_nodes_) requests.emplace_back(store::List{node, absent});
  return server_.call_all(std::move(requests), comm_);
}

std::vector<ShardLocation> VersionDiscovery::local_locations(const Version& version) const {
  std::vector<ShardLocation> found;
  store::Response response = server_.call(store::List{here_}).response;
  for (store::ShardInfo& info : response.shards) {
    if (info.key.version == version) found.push_back({here_, std::move(info)});
  }
  return found;
}

std::vector<ShardLocation> VersionDiscovery::all_locations(const Version& version) {
  std::vector<ShardLocation> all;
  store::ShardRanges absent = store::all_shards(version.shard_count);
  const auto gather = [&](std::vector<ShardLocation> mine) {
    std::erase_if(mine, [&](const auto& location) { return location.info.key.version != version; });
    store::ShardRanges found;
    for (ShardLocation& location : allgather_items(comm_, mine)) {
      found.push_back({location.info.key.number, location.info.key.number});
      all.push_back(std::move(location));
    }
    absent = subtract(absent, unite(std::move(found), {}));
    return absent.empty();
  };
  update_locations();
  if (gather(locations_)) return all;

  add_nodes_without_ranks();
  update_locations();
  std::vector<ShardLocation> mine;
  std::ranges::copy_if(locations_, std::back_inserter(mine), [&](const ShardLocation& location) {
    return contains(absent, location.info.key.number);
  });
  for (auto& [response, file] : query_nodes(absent)) {
    for (store::ShardInfo& info : response.shards) mine.push_back({std::nullopt, std::move(info)});
  }
  return gather(std::move(mine)) ? all : std::vector<ShardLocation>{};
}

void VersionDiscovery::report_loss(const Version& version, std::uint32_t missing) const {
  const bool has_folder = !server_.folder().empty();
  throw RecoveryError(
      TOCSIN_ERR_LOST,
      fmt::format("checkpoint {} is lost: {} of its {} shards have no good copy in the memory of a "
                  "live node{}. Resume on the nodes or with the files that held it, or go back "
                  "further with tocsin_restore_older{}",
                  version.label, missing, version.shard_count,
                  has_folder ? " or in " + server_.folder() : "",
                  has_folder ? "; to start over, remove the folder" : ""));
}

}  // namespace tocsin::recovery
