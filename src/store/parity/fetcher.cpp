#include "store/parity/fetcher.hpp"

#include <fmt/format.h>

#include <algorithm>

namespace tocsin::store {

void Fetcher::fetch(const ShardKey& key, std::vector<NodeId> holders) {
  if (is_fetching(key) || context_.holdings.find(key) != nullptr) return;
  const Watermarks& watermarks = context_.watermarks();
  const auto consult = [&](const Version& version, const Directory& directory) {
    const auto node = version == key.version ? directory.node_of(key.number) : std::nullopt;
    if (node && std::ranges::count(holders, *node) == 0) holders.push_back(*node);
  };
  consult(watermarks.encoding.version(), watermarks.encoding.owners);
  consult(watermarks.committed.version(), watermarks.committed.owners);
  consult(watermarks.search_result.version, watermarks.search_result.holders);
  consult(watermarks.adoption.id.version, watermarks.adoption.heirs);
  start(key, holders, {});
}

void Fetcher::start(const ShardKey& key, const std::vector<NodeId>& holders,
                    const LoadedLayout& source) {
  const auto on_end = [this, key](Transfer::Outcome outcome, std::string reason) {
    if (outcome == Transfer::Outcome::no_room) context_.holdings.refuse(key.version, reason);
    if (outcome != Transfer::Outcome::arrived) failures_[key] = {outcome, std::move(reason)};
    if (outcome == Transfer::Outcome::lost &&
        key.version == context_.watermarks().committed.version()) {
      context_.commit.merge({.damaged = context_.watermarks().committed.id});
    }
    context_.note_change();
    transfers_.erase(key);
  };
  failures_.erase(key);
  transfers_.erase(key);
  transfers_.try_emplace(key, context_, ++last_id_, key, holders, source, on_end);
}

std::string Fetcher::failure_of(const ShardKey& key) const {
  const auto failure = failures_.find(key);
  if (failure != failures_.end() && failure->second.outcome == Transfer::Outcome::no_room) {
    return fmt::format("node {} {}", index_of(context_.self), failure->second.reason);
  }
  return fmt::format("shard {} of checkpoint {} has no good copy, and cannot be rebuilt",
                     key.number, key.version.label);
}

std::optional<Instant> Fetcher::refusal_of(const ShardKey& key) const {
  const auto failure = failures_.find(key);
  if (failure == failures_.end() || failure->second.outcome != Transfer::Outcome::no_room)
    return std::nullopt;
  return failure->second.time;
}

ShardRanges Fetcher::lost_shards(const Version& version) const {
  ShardRanges lost;
  for (const auto& [key, failure] : failures_) {
    if (key.version == version && failure.outcome == Transfer::Outcome::lost) {
      append(lost, {key.number, key.number});
    }
  }
  return lost;
}

void Fetcher::advance() {
  const Watermarks& watermarks = context_.watermarks();
  if (std::exchange(oldest_, watermarks.in_memory.version) != watermarks.in_memory.version) {
    transfers_.erase(transfers_.begin(), transfers_.lower_bound({oldest_}));
    failures_.erase(failures_.begin(), failures_.lower_bound({oldest_}));
  }
  std::erase_if(failures_, [this](const auto& entry) {
    return context_.holdings.find(entry.first) != nullptr;
  });
  const Adoption& adoption = watermarks.adoption;
  const bool is_current = adoption.source.layout.id
                              ? watermarks.is_searching()
                              : adoption.id.version == watermarks.committed.version() &&
                                    watermarks.committed.id.view <= adoption.id.view;
  if (is_current) adopt(adoption);
}

void Fetcher::adopt(const Adoption& adoption) {
  const bool is_new = std::exchange(adoption_, adoption.id) != adoption.id;
  bool is_busy = false;
  bool has_failed = false;
  for (const std::uint32_t number : numbers_in(adoption.heirs.shards_of(context_.self))) {
    const ShardKey key{adoption.id.version, number};
    if (context_.holdings.find(key) != nullptr) continue;
    if (is_new && adoption.source.layout.id) {
      start(key, {}, adoption.source);
    } else if (is_new || !failures_.contains(key)) {
      fetch(key);
    }
    is_busy |= is_fetching(key);
    has_failed |= !is_fetching(key) && failures_.at(key).outcome == Transfer::Outcome::lost;
  }
  if (has_failed && !is_busy) failed_adoption_ = adoption.id;
}

void Fetcher::on_description(NodeId from, const Description& answer) {
  const auto asker = std::ranges::find_if(
      transfers_, [&](const auto& entry) { return entry.second.id() == answer.task; });
  if (asker != transfers_.end()) asker->second.on_description(from, answer);
}

void Fetcher::on_eviction(NodeId node) {
  for (auto& [key, transfer] : transfers_) transfer.on_eviction(node);
}

}  // namespace tocsin::store
