#include "store/tiers/one_copy_tier.hpp"

#include <fmt/format.h>

#include "protocol/checkpoints/crowding.hpp"
#include "store/wording.hpp"

namespace tocsin::store {
namespace {

constexpr Duration retry_interval = 50ms;
// Each costs a rollback, so a cause that lasts must not be tried for ever.
constexpr std::size_t lost_versions_max = 8;

}  // namespace

// The room is checked now, since by the time of the copy the old version is gone.
Reply OneCopyTier::reserve(std::uint64_t ticket, const Reserve& request, std::uint64_t kept_bytes) {
  std::uint64_t total = request.size + kept_bytes;
  for (const auto& [other, reservation] : reservations_) total += reservation.size;
  const Layout& committed = context_.watermarks().committed;
  const auto room_on = [&](std::size_t node_count) {
    return room_for_one_copy({total, 0, request.node_image_bytes}, node_count, committed.machines);
  };
  // One of the two parities is the committed version's. Nodes that have joined since it was made
  // have no share of it, so it is larger.
  const std::vector<NodeId>& live = context_.view.live();
  const std::size_t older_count = std::ranges::count_if(
      live, [&](NodeId node) { return index_of(node) < committed.node_count; });
  const std::uint64_t needed =
      (room_on(live.size()) + room_on(older_count > 0 ? older_count : live.size())) / 2;
  if (const auto [memory, disk] = context_.buffers.capacity(Margin::narrow);
      needed > memory + disk) {
    throw NoRoom(fmt::format("has no room for {}, which one copy and its parity need. It has {}",
                             describe_size(needed), describe_size(memory + disk)));
  }
  auto [loan, reply] = keepers_.begin_loan(ticket);
  reservations_.emplace(ticket, Reservation{std::move(loan), request.size});
  return std::move(reply);
}

Reply OneCopyTier::borrow(const Borrow& request) {
  const VersionFailure& last_loss = context_.watermarks().lost_shard;
  lost_versions_.insert(last_loss.flush.version);
  lost_versions_.erase(lost_versions_.begin(),
                       lost_versions_.upper_bound(context_.watermarks().newest_safe()));
  try {
    if (lost_versions_.size() >= lost_versions_max)
      throw Error(fmt::format("{} tries in a row have failed ({})", lost_versions_.size(),
                              last_loss.reason));
    reservations_.at(request.ticket).loan->accept();
  } catch (const Error& error) {
    return {{.failure_text = fmt::format(
                 "node {} has room for only one copy of its ranks, and cannot read the next from a "
                 "rank's memory, since {}. Give a shared --checkpoint-dir, or use more nodes",
                 index_of(context_.self), error.what())}};
  }
  return {{.must_stay_parked = true}};
}

void OneCopyTier::publish(Publish request) {
  context_.take_in({.info = {request.key, request.size, 0, std::move(request.summary)},
                    .loan = std::move(reservations_.extract(request.ticket).mapped().loan)});
}

void OneCopyTier::advance() {
  const std::vector<ShardKey> lent = context_.holdings.lent_shards();
  if (lent.empty()) room_wait_.reset();
  for (const ShardKey& key : lent) {
    if (copying_.contains(key)) continue;
    const Shard& shard = *context_.holdings.find(key);
    if (shard.loan->has_ended()) {
      drop(key);
    } else if (context_.watermarks().has_replaced_older(key.version) && !retry_.running()) {
      copy(shard);
    }
  }
}

void OneCopyTier::copy(const Shard& lent) {
  struct Copy {
    Shard shard;
    std::atomic<bool> is_right = true;
  };
  const auto copy = std::make_shared<Copy>(lent);
  try {
    copy->shard.buffer = context_.buffers.take(lent.info.size);
  } catch (const NoRoom& problem) {
    return wait_for_room(problem);
  }
  copying_.insert(lent.info.key);
  const auto copy_block = [copy](std::uint64_t offset, std::size_t size) {
    copy->shard.buffer->fill(offset, size, [&](std::uint64_t, std::span<std::byte> block) {
      if (!copy->shard.read_lent(offset, block)) copy->is_right = false;
    });
  };
  context_.workers.run_on_blocks(lent.info.size, copy_block, [this, copy] {
    Shard shard = std::move(copy->shard);
    copying_.erase(shard.info.key);
    copy->is_right ? context_.holdings.end_loan(shard.info.key, std::move(shard.buffer))
                   : drop(shard.info.key);
    context_.note_change();
  });
}

// A flush may still be writing the old version from its buffers.
void OneCopyTier::wait_for_room(const NoRoom& problem) {
  if (!room_wait_) {
    room_wait_ = context_.agent.waits().add(WaitKind::disk, "room for its copy of a checkpoint");
    room_wanted_since_ = Clock::now();
  }
  retry_.start(retry_interval);
  if (Clock::now() - room_wanted_since_ > patience_) throw Error(problem.on(context_.self));
}

// If the version is committed, the shard is rebuilt from parity, like any other that is missing.
void OneCopyTier::drop(const ShardKey& key) {
  if (context_.holdings.drop(key))
    context_.report_lost(key, "its keeper was killed, or the parked rank's memory changed");
}

}  // namespace tocsin::store
