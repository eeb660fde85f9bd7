#include "store/encoder.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "store/erasure_code.hpp"

namespace tocsin::store {
namespace {

// An owner that has dropped a damaged shard may rebuild it, or the root may issue another layout.
constexpr Duration retry_interval = 200ms;

}  // namespace

void Encoder::on_manifest(Manifest manifest) {
  context_.holdings.change_own_seat(manifest.layout, [&](Seat& seat) {
    if (seat.manifest_of(manifest.owner) == nullptr) seat.manifests.push_back(std::move(manifest));
  });
}

void Encoder::advance() {
  const Watermarks& watermarks = context_.watermarks();
  const Layout& layout = watermarks.encoding;
  const bool is_wanted = layout.id && layout.id.view == context_.view.number() &&
                         !watermarks.is_abandoned(layout.version()) &&
                         !watermarks.is_obsolete(layout.id);
  if (!is_wanted || layout.id != layout_) stop();
  if (!is_wanted || (!layout_ && !begin(layout))) return;
  for (auto pending = pending_.begin(); pending != pending_.end(); ++pending) {
    if (pending->task == 0 && !retry_.running()) compute(pending);
  }
  is_complete_ = pending_.empty();
}

void Encoder::stop() {
  for (const Pending& pending : std::exchange(pending_, {})) context_.chains.cancel(pending.task);
  layout_ = {};
  is_complete_ = false;
  retry_.stop();
}

bool Encoder::begin(const Layout& layout) {
  const NodeId self = context_.self;
  Manifest manifest{layout.id, self};
  for (const std::uint32_t number : numbers_in(layout.owners.shards_of(self))) {
    const Shard* shard = context_.holdings.find({layout.version(), number});
    if (shard == nullptr) return false;
    manifest.shards.push_back(shard->info);
  }
  // Parity of a damaged shard would replace the parity that can still rebuild it.
  if (layout.version() == context_.watermarks().committed.version() && !is_verified(manifest))
    return false;

  const ParitySets sets(layout);
  std::set<NodeId> holders;
  for (const ParitySet& set : sets.covering(self)) {
    holders.insert(set.holders.begin(), set.holders.end());
  }
  for (const NodeId holder : holders) context_.send(holder, manifest, {});
  on_manifest(std::move(manifest));

  context_.holdings.change_own_seat(layout.id, [&](Seat& seat) { seat.layout = layout; });
  const Seat& seat = *context_.holdings.find(layout.id, self);
  for (ParitySet& set : sets.held_by(self)) {
    if (std::ranges::count(seat.parity, set.number, &Parity::set) == 0) {
      pending_.push_back({std::move(set)});
    }
  }
  layout_ = layout.id;
  return true;
}

// The first call for a layout starts the checks.
bool Encoder::is_verified(const Manifest& manifest) {
  if (std::exchange(checked_for_, manifest.layout) == manifest.layout) return checks_left_ == 0;
  for (const ShardInfo& info : manifest.shards) {
    ++checks_left_;
    context_.verify(*context_.holdings.find(info.key), [this, key = info.key](bool is_intact) {
      if (!is_intact && context_.holdings.drop_if_damaged(key))
        context_.log_bad_copy(key.version,
                              fmt::format("shard {} is damaged in memory", key.number));
      if (--checks_left_ == 0) context_.note_change();
    });
  }
  return checks_left_ == 0;
}

void Encoder::compute(std::list<Pending>::iterator pending) {
  const ParitySet& set = pending->set;
  const Seat& seat = *context_.holdings.find(layout_, context_.self);
  std::vector<std::uint64_t> sizes;
  for (const Lane& lane : set.lanes) {
    const Manifest* manifest = seat.manifest_of(lane.owner);
    if (manifest == nullptr) return;
    sizes.push_back(lane_size(lane, manifest->column_size()));
  }
  const std::uint64_t size = std::ranges::max(sizes);
  if (!pending->parity.buffer) {
    if (context_.holdings.has_refused(layout_.version)) return;
    // Once the ranks are back, it will be known whether there is room.
    if (context_.buffers.would_crowd_out_ranks(size)) return;
    try {
      pending->parity = {.set = set.number, .size = size, .buffer = context_.buffers.take(size)};
      pending->parity.block_checksums.resize(block_count(size));
    } catch (const NoRoom& problem) {
      return context_.holdings.refuse(layout_.version, problem.what());
    }
  }

  const auto role = std::ranges::find(set.holders, context_.self) - set.holders.begin();
  auto block_at = [&set, size, sizes,
                   weights = weights_of_parity(set, role)](std::uint64_t offset) {
    Chains::Block block{static_cast<std::uint32_t>(std::min(block_size, size - offset))};
    for (std::size_t index = 0; index < set.lanes.size(); ++index) {
      const Lane& lane = set.lanes[index];
      if (offset >= sizes[index]) continue;
      block.terms.push_back({lane.owner, lane.owner, Term::Kind::column, 0,
                             offset_in_column(lane, offset), weights.lanes[index]});
    }
    return block;
  };
  pending->task =
      context_.chains.start({.layout = layout_,
                             .is_encoding = true,
                             .begin = pending->done,
                             .end = size,
                             .block_at = std::move(block_at),
                             .on_sum = std::bind_front(&Parity::write_block, &pending->parity),
                             .on_end = std::bind_front(&Encoder::on_end, this, pending)});
}

void Encoder::on_end(std::list<Pending>::iterator pending, std::optional<Chains::Break> broken) {
  if (broken) {
    pending->task = 0;
    pending->done = broken->done;
    return retry_.start(retry_interval);
  }
  context_.holdings.change_own_seat(
      layout_, [&](Seat& seat) { seat.parity.push_back(std::move(pending->parity)); });
  pending_.erase(pending);
  context_.note_change();
}

}  // namespace tocsin::store
