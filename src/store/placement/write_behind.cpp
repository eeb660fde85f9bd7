#include "store/placement/write_behind.hpp"

#include <algorithm>

namespace tocsin::store {
namespace {

// A shorter hold, or that of a smaller column, costs less than to write the column.
constexpr Duration hold_min = 2s;
constexpr std::uint64_t column_min = 96 << 20;
// The program and the flushes need the disk more, so it must have room for so many times all nodes'
// copies.
constexpr std::uint64_t room_factor = 4;
constexpr std::uint32_t doublings_max = 6;

// A flush or a transfer that holds a buffer may still be reading its pages.
bool can_give_up(const Shard& shard) {
  return shard.buffer.use_count() == 1 && shard.buffer->has_copy();
}

}  // namespace

// Still segments are left out, since the next version shares them.
std::vector<const Shard*> WriteBehind::changing_shards() const {
  const Watermarks& known = context_.watermarks();
  std::vector<const Shard*> shards;
  for (const std::uint32_t number : numbers_in(known.committed.owners.shards_of(context_.self))) {
    const Shard* shard = context_.holdings.find({known.newest_safe(), number});
    if (shard != nullptr && shard->buffer && shard->info.image().memory != 0)
      shards.push_back(shard);
  }
  return shards;
}

std::uint64_t WriteBehind::bytes_written() const {
  std::uint64_t bytes = 0;
  for (const Shard* shard : changing_shards())
    bytes += shard->buffer->is_written_behind() || can_give_up(*shard)
                 ? shard->buffer->bytes().size()
                 : 0;
  return bytes;
}

// A disk that is too slow twice running is left alone for twice as many checkpoints each time.
void WriteBehind::on_planned(const ShardPlan& plan) {
  ++*round_;
  report_.stop();
  if (std::exchange(has_begun_, false)) {
    late_count_ = plan.lends ? late_count_ + 1 : 0;
    plans_to_skip_ = late_count_ < 2 ? 0 : 1U << std::min(late_count_, doublings_max);
  } else if (plans_to_skip_ > 0) {
    --plans_to_skip_;
  }
  old_ = context_.watermarks().newest_safe();
  wanted_ = plans_to_skip_ == 0 && plan.column >= column_min ? plan.to_write_behind : 0;
  if (!plan.gives_up_old) return;
  const auto closed = context_.holdings.gate().close();
  for (const Shard* shard : changing_shards()) {
    if (can_give_up(*shard)) context_.buffers.give_up_memory(*shard->buffer);
  }
}

void WriteBehind::advance(Duration hold) {
  const Version version = context_.watermarks().newest_safe();
  if (wanted_ == 0 || version == old_ || !context_.holdings.lent_shards().empty()) return;
  const std::uint64_t wanted = std::exchange(wanted_, 0);
  has_begun_ = hold >= hold_min;
  if (!has_begun_) return;
  const std::uint64_t room = room_factor * wanted * context_.view.live().size();
  std::vector<std::weak_ptr<Buffer>> buffers;
  std::uint64_t total = 0;
  for (const Shard* shard : changing_shards()) {
    if (total >= wanted) break;
    total += shard->buffer->bytes().size();
    buffers.push_back(shard->buffer);
  }
  for (std::size_t index = 0; index < buffers.size(); ++index) {
    writers_[index % writers_.size()].add([pool = context_.buffers, weak = buffers[index], room,
                                           now = round_, round = round_->load()] {
      const auto is_in_time = [&] { return *now == round; };
      if (const BufferPointer buffer = weak.lock(); buffer && is_in_time())
        pool.write_behind(*buffer, room, is_in_time);
    });
  }
  report_when_done();
}

void WriteBehind::report_when_done() {
  if (!std::ranges::all_of(writers_, &Errands::are_done)) return report_.start(100ms);
  std::uint64_t bytes = 0;
  for (const Shard* shard : changing_shards())
    bytes += shard->buffer->has_copy() ? shard->info.size : 0;
  LogEvent event = checkpoint_event(context_.watermarks().newest_safe(), "written_behind",
                                    "these may leave memory for the next");
  event.details.push_back({"bytes", static_cast<std::int64_t>(bytes)});
  context_.agent.log(std::move(event));
}

}  // namespace tocsin::store
