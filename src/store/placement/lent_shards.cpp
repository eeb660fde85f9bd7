#include "store/placement/lent_shards.hpp"

#include <fmt/format.h>

namespace tocsin::store {
namespace {

constexpr Duration retry_interval = 50ms;
// Each costs a rollback, so a cause that lasts must not be tried for ever.
constexpr std::size_t lost_versions_max = 8;

}  // namespace

bool LentShards::is_reliable() const { return !is_forbidden_ && lost_versions_.size() < 2; }

Reply LentShards::reserve(std::uint64_t ticket, std::uint64_t size) {
  auto [loan, reply] = keepers_.begin_loan(ticket);
  reservations_.emplace(ticket, Reservation{std::move(loan), size, is_reliable()});
  return std::move(reply);
}

// The room is checked now, since by the time of the copy the old version is gone.
Reply LentShards::borrow(const Borrow& request) {
  if (!has_reserved(request.ticket))
    return {{.failure_text = "the loan does not match a reservation"}};
  Reservation& reservation = reservations_.at(request.ticket);
  const Watermarks& known = context_.watermarks();
  try {
    if (lost_versions_.size() >= lost_versions_max)
      throw Error(fmt::format("{} tries in a row have failed ({})", lost_versions_.size(),
                              std::max(known.lost_shard, known.memory_failure).reason));
    reservation.loan->accept();
  } catch (const Error& error) {
    // The plan lends on such a host only if nothing else fits.
    is_forbidden_ = true;
    return {{.failure_text = fmt::format(
                 "node {} has room for only one copy of its ranks, and cannot read the next from a "
                 "rank's memory, since {}. Give a shared --checkpoint-dir, or use more nodes",
                 index_of(context_.self), error.what()),
             .may_retry = reservation.was_reliable}};
  }
  slack_ += static_cast<std::int64_t>(reservation.size) - static_cast<std::int64_t>(request.size);
  reservation.is_borrowed = true;
  const auto is_awaited = [](const auto& entry) { return !entry.second.is_borrowed; };
  if (slack_ < 0 && std::ranges::none_of(reservations_, is_awaited)) {
    return {{.failure_text = fmt::format("the ranks of node {} have outgrown their room",
                                         index_of(context_.self)),
             .may_retry = true}};
  }
  return {};
}

void LentShards::publish(Publish request) {
  published_at_ = Clock::now();
  context_.take_in({.info = {request.key, request.size, 0, std::move(request.summary)},
                    .loan = std::move(reservations_.extract(request.ticket).mapped().loan)});
}

void LentShards::advance() {
  const Watermarks& known = context_.watermarks();
  lost_versions_.insert({known.lost_shard.flush.version, known.memory_failure.flush.version});
  lost_versions_.erase(lost_versions_.begin(), lost_versions_.upper_bound(known.newest_safe()));
  const std::vector<ShardKey> lent = context_.holdings.lent_shards();
  if (lent.empty()) room_wait_.reset();
  std::vector<Shard> due;
  for (const ShardKey& key : lent) {
    if (copying_.contains(key)) continue;
    const Shard& shard = *context_.holdings.find(key);
    if (shard.loan->has_ended()) {
      drop(key);
    } else if (known.has_replaced_older(key.version) && !retry_.running()) {
      due.push_back(shard);
    }
  }
  if (!due.empty() && due.size() == lent.size() && !room_wait_) {
    double bytes = 0;
    for (const Shard& shard : due) bytes += static_cast<double>(shard.info.size);
    last_hold_ = Clock::now() - published_at_;
    rate_max_ = std::max<double>(rate_max_, bytes / (last_hold_ / 1.0s));
    ++timed_count_;
  }
  copy_all(std::move(due));
}

// The pool gives the old version's buffers again, even those that are much too large, which would
// leave the last shards no room. Those are freed, and made anew.
void LentShards::copy_all(std::vector<Shard> lent) {
  std::ranges::sort(lent, std::greater(), [](const Shard& shard) { return shard.info.size; });
  for (const bool is_last_try : {false, true}) {
    for (Shard& shard : lent) {
      try {
        if (!shard.buffer) shard.buffer = context_.buffers.take(shard.info.size);
      } catch (const NoRoom& problem) {
        if (is_last_try) wait_for_room(problem);
      }
    }
    if (is_last_try) break;
    std::size_t lacking = 0;
    for (Shard& shard : lent) {
      const std::uint64_t size_max = shard.info.size + shard.info.size / 32 + block_size;
      if (shard.buffer && shard.buffer->bytes().size() > size_max) shard.buffer = nullptr;
      lacking += shard.buffer ? 0 : 1;
    }
    if (lacking > 0) context_.buffers.expect_only_lists();
  }
  for (Shard& shard : lent) {
    if (shard.buffer) copy(std::move(shard));
  }
}

void LentShards::copy(Shard lent) {
  struct Copy {
    Shard shard;
    std::atomic<bool> is_right = true;
  };
  const auto copy = std::make_shared<Copy>(std::move(lent));
  copying_.insert(copy->shard.info.key);
  const auto copy_block = [copy](std::uint64_t offset, std::size_t size) {
    copy->shard.buffer->fill(offset, size, [&](std::uint64_t, std::span<std::byte> block) {
      if (!copy->shard.read_lent(offset, block)) copy->is_right = false;
    });
  };
  context_.workers.run_on_blocks(copy->shard.info.size, copy_block, [this, copy] {
    Shard shard = std::move(copy->shard);
    copying_.erase(shard.info.key);
    copy->is_right ? context_.holdings.end_loan(shard.info.key, std::move(shard.buffer))
                   : drop(shard.info.key);
    context_.note_change();
  });
}

// A flush may still be writing the old version from its buffers.
void LentShards::wait_for_room(const NoRoom& problem) {
  flusher_.give_way();
  if (!room_wait_) {
    room_wait_ = context_.agent.waits().add(WaitKind::disk, "room for its copy of a checkpoint");
    room_wanted_since_ = Clock::now();
  }
  retry_.start(retry_interval);
  if (Clock::now() - room_wanted_since_ > patience_) throw Error(problem.on(context_.self));
}

// If the version is committed, the shard is rebuilt from parity, like any other that is missing.
void LentShards::drop(const ShardKey& key) {
  if (context_.holdings.drop(key))
    context_.report_lost(key, "its keeper was killed, or the parked rank's memory changed");
}

}  // namespace tocsin::store
