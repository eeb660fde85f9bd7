#include "messaging/collectives/node_memory.hpp"

#include <algorithm>
#include <atomic>
#include <bit>
#include <utility>

#include "base/copy_bytes.hpp"
#include "base/prefetch.hpp"
#include "messaging/collectives/pairwise.hpp"
#include "messaging/datatypes/float_modes.hpp"

namespace tocsin::messaging::collectives {
namespace {

constexpr int bits_per_word = 64;
// How much of a part is requested ahead of its use. The processor fetches the rest by itself.
constexpr std::size_t prefetch_max = 1024;

constexpr std::uint64_t round_up(std::uint64_t number, std::uint64_t power_of_two) {
  return (number + power_of_two - 1) & ~(power_of_two - 1);
}

template <typename Byte>
std::span<Byte> slice(std::span<Byte> bytes, std::size_t offset, std::size_t size_max) {
  if (offset >= bytes.size()) return {};
  return bytes.subspan(offset, std::min(size_max, bytes.size() - offset));
}

// Reading a page of shared memory allocates it, and also maps those around it that exist already.
void touch_pages(const std::byte* begin, const std::byte* end) {
  constexpr std::size_t page_size = 4096;
  for (; begin < end; begin += page_size - reinterpret_cast<std::uintptr_t>(begin) % page_size) {
    [[maybe_unused]] const std::byte ignored = *static_cast<const volatile std::byte*>(begin);
  }
}

// A rank's posts and finishes, numbered in the order in which they happen.
constexpr std::uint64_t post_of(std::uint64_t round) { return 2 * round; }
constexpr std::uint64_t finish_of(std::uint64_t round) { return 2 * round + 1; }

constexpr std::uint64_t rounds_per_milestone = 16;

// Stands for the size of a post whose data is wrong.
constexpr std::uint32_t spoiled = UINT32_MAX;

std::uint32_t saturated(std::size_t size) { return std::min<std::size_t>(size, spoiled - 1); }

}  // namespace

// Aligned to pairs of cache lines, because processors prefetch lines in pairs.
struct NodeMemory::Member {
  alignas(128) std::atomic<std::uint64_t> finished;  // The last round that this rank has finished.
  std::atomic<std::uint64_t> arrivals;  // Of all ranks, in `combine_once`. Only rank 0's is used.
  FloatModes modes;                     // Rank 0's, as it arrived there.
  std::atomic<std::uint64_t> awaited;   // The post or finish for which this rank last slept.
  // The same as `finished`, rounded down to a multiple of `rounds_per_milestone`. Ranks that are
  // far ahead poll this. If they polled `finished`, the rank that they wait for would have to take
  // its cache line back from all of them in every round.
  alignas(64) std::atomic<std::uint64_t> milestone;
  // A bit for each rank that may be asleep until this one posts or finishes a round.
  alignas(128) std::array<std::atomic<std::uint64_t>, ranks_max / bits_per_word> sleepers;
};

struct alignas(64) NodeMemory::Slot {
  std::atomic<std::uint64_t> round;
  std::uint32_t stamp;
  std::uint32_t left;  // The bytes of the longest part, from this round on.
  union {
    std::array<std::byte, NodeExchange::inline_max> bytes;
    std::uint32_t area_offset;
  };
};

NodeMemory::NodeMemory(std::byte* memory, std::size_t area_size, int size, int self,
                       Doorbells& doorbells)
    : memory_(memory),
      area_size_(area_size),
      size_(size),
      self_(self),
      doorbells_(doorbells),
      parts_(size) {
  static_assert(bytes_per_rank(0) == sizeof(Member) + slot_count * sizeof(Slot));
  const PairwiseOrder order(size);
  for (int index = 0; index < size; ++index)
    subtrees_ending_.push_back(order.subtrees_ending_at(index));
}

NodeMemory::Member& NodeMemory::member(int index) const {
  return reinterpret_cast<Member*>(memory_)[index];
}

// The slots of one round are adjacent, so that a reader of all of them touches few pages.
NodeMemory::Slot& NodeMemory::slot(int index, std::uint64_t round) const {
  auto* slots = reinterpret_cast<Slot*>(memory_ + size_ * sizeof(Member));
  return slots[round % slot_count * size_ + index];
}

std::byte* NodeMemory::area(int index) const {
  return memory_ + size_ * bytes_per_rank(0) + index * area_size_;
}

// Each rank starts at another place, so that few meet at one page.
void NodeMemory::fault_in_slots(const std::byte* memory, int size, int self) {
  touch_pages(memory + self * bytes_per_rank(0), memory + size * bytes_per_rank(0));
  touch_pages(memory, memory + self * bytes_per_rank(0));
}

// How many bytes of each part a round moves, when `left` bytes of the longest part remain.
std::size_t NodeMemory::stride_for(const NodeExchange& exchange, std::size_t left) const {
  const std::size_t post_size_max = area_size_ / rounds_per_area;
  if (left * exchange.part_count <= post_size_max) return left;
  return post_size_max / exchange.part_count / exchange.unit * exchange.unit;
}

NodeMemory::Progress NodeMemory::advance(const NodeExchange& exchange, const Reduction& reduction,
                                         Owner owner, bool may_combine) {
  if (std::exchange(collective_, owner.number) != owner.number) first_round_ = round_;
  // The factors are odd, so a difference in one of the three always shows.
  stamp_ = (collective_ * 0x9E3779B1U + first_round_) * 0x85EBCA6BU + owner.signature.value();
  if (exchange.reading == NodeExchange::Reading::combine_once)
    return combine_once(exchange, reduction, may_combine);
  do {
    if (!has_posted_ && !exchange.posted.empty()) {
      if (!post(exchange)) return Progress::waiting;
      // A rank without sources goes straight on to `finish_round`, which wakes its readers.
      if (exchange.source_count > 0) wake_sleepers_of(self_, post_of(round_));
    }
    if (!await_sources(exchange)) return Progress::waiting;
    if (!may_combine && exchange.reading != NodeExchange::Reading::copy)
      return Progress::must_combine;
    if (!is_truncated_) {
      exchange.reading == NodeExchange::Reading::copy
          ? copy_parts(exchange)
          : combine_parts(exchange, reduction, exchange.total);
    }
    finish_round();
    offset_ += stride_for(exchange, exchange.longest - offset_);
  } while (offset_ < exchange.longest);
  offset_ = 0;
  return std::exchange(is_truncated_, false) ? Progress::truncated : Progress::done;
}

// In a second round, the combining rank posts the result in the slot of rank 0, which does not post
// then. That slot is free: every rank has arrived, and so has finished all earlier rounds. It
// rounds as rank 0 would, since which rank arrives last must not change a bit.
NodeMemory::Progress NodeMemory::combine_once(const NodeExchange& exchange,
                                              const Reduction& reduction, bool may_combine) {
  if (!has_arrived_) {
    if (!has_posted_) {
      if (!post(exchange)) return Progress::waiting;
      if (self_ == 0) member(0).modes = FloatModes::current();
      // The additions form a release sequence, so the last rank sees every post.
      is_last_to_arrive_ = ++member(0).arrivals % size_ == 0;
    }
    if (is_last_to_arrive_ && !may_combine) return Progress::must_combine;
    has_arrived_ = true;
    if (is_last_to_arrive_) {
      if (!await_sources(exchange)) is_truncated_ = true;  // The ranks are out of step.
      Slot& result = slot(0, round_ + 1);
      if (!is_truncated_) {
        member(0).modes.run([&] {
          combine_parts(exchange, reduction,
                        {result.bytes.data(), exchange.total.count, exchange.total.type});
        });
        result.stamp = stamp_;
      }
      result.left = is_truncated_ ? spoiled : exchange.longest;
      result.round.store(round_ + 1, std::memory_order_release);
      wake_sleepers_of(0, post_of(round_ + 1));
    }
    finish_round();
  }
  const Slot& result = slot(0, round_);
  if (!await_post(0)) return Progress::waiting;
  const bool sizes_match = result.stamp == stamp_ && result.left == exchange.longest;
  if (sizes_match)
    copy({result.bytes.data(), exchange.total.count, exchange.total.type}, exchange.total);
  has_arrived_ = is_truncated_ = false;
  finish_round();
  return sizes_match ? Progress::done : Progress::truncated;
}

bool NodeMemory::post(const NodeExchange& exchange) {
  const std::size_t left = exchange.longest - offset_;
  const std::size_t stride = stride_for(exchange, left);
  const std::size_t size = stride * exchange.part_count;
  const std::size_t size_in_area = size <= NodeExchange::inline_max ? 0 : round_up(size, 64);

  // Short posts go back to the start of the area early, so that its other pages cost no memory.
  std::uint64_t start = position_;
  const std::size_t used_max = std::min(area_size_, slot_count * size_in_area);
  if (size_in_area > 0 && (start & (area_size_ - 1)) + size_in_area > used_max)
    start = round_up(start, area_size_);
  if (!await_room(start + size_in_area)) return false;
  position_ = start + size_in_area;

  const std::size_t area_offset = start & (area_size_ - 1);
  // Pages are allocated ahead, so that one fault of a reader maps those of many rounds.
  if (const std::size_t end = area_offset + size_in_area;
      size_in_area > 0 && end > area_allocated_) {
    const std::size_t before = std::exchange(area_allocated_, std::min(4 * end, used_max));
    touch_pages(area(self_) + before, area(self_) + area_allocated_);
  }
  Slot& own = slot(self_, round_);
  std::byte* to = size_in_area == 0 ? own.bytes.data() : area(self_) + area_offset;
  store_policy_.write(size, [&](auto copy) {
    for (const ByteView part : exchange.posted) {
      copy(slice(part, offset_, stride), to);
      to += stride;
    }
  });
  if (size_in_area > 0) own.area_offset = area_offset;
  own.stamp = stamp_;
  own.left = is_truncated_ ? spoiled : saturated(left);
  own.round.store(round_, std::memory_order_release);
  has_posted_ = true;
  return true;
}

// Waits until this round's slot is free, and so is the area up to the position `end`.
bool NodeMemory::await_room(std::uint64_t end) {
  const auto fits_after = [&](std::uint64_t finished) {
    if (finished + 1 >= round_) return true;
    return round_ - finished <= slot_count &&
           end - round_starts_[(finished + 1) % slot_count] <= area_size_;
  };
  if (fits_after(finished_by_all_)) [[likely]] {
    return true;
  }
  // Each look at the others' counters costs them a cache miss. So a rank that is out of slots waits
  // until half of them are free, and then need not look for many rounds.
  std::uint64_t needed = std::max(finished_by_all_ + slot_count / 2, round_) - slot_count / 2;
  while (!fits_after(needed)) ++needed;
  const bool is_far_ahead = needed + rounds_per_milestone < round_;
  if (is_far_ahead) needed = round_up(needed, rounds_per_milestone);
  const auto counter = is_far_ahead ? &Member::milestone : &Member::finished;
  for (int index = 0; index < size_; ++index) __builtin_prefetch(&(member(index).*counter));
  std::uint64_t least = round_ - 1;
  for (int index = 0; index < size_; ++index) {
    std::uint64_t finished = 0;
    const auto has_made_room = [&] {
      finished = (member(index).*counter).load(std::memory_order_acquire);
      return finished >= needed;
    };
    if (!await(index, finish_of(needed), has_made_room)) return false;
    least = std::min(least, finished);
  }
  finished_by_all_ = least;
  return true;
}

// Fills `parts_`, and starts to fetch each part as soon as it has been posted.
bool NodeMemory::await_sources(const NodeExchange& exchange) {
  const Slot* slots = &slot(exchange.first_source, round_);
  for (int source = std::max(sources_ready_ - 1, 0); source < exchange.source_count; ++source)
    __builtin_prefetch(&slots[source]);  // Overlaps the cache misses.

  const bool copies = exchange.reading == NodeExchange::Reading::copy;
  const std::uint32_t left = saturated(exchange.longest - offset_);
  for (; sources_ready_ < exchange.source_count; ++sources_ready_) {
    // The last source comes first. Ranks that share a core often arrive in order, and each would
    // otherwise wake this one.
    const int source = (sources_ready_ == 0 ? exchange.source_count : sources_ready_) - 1;
    const int index = exchange.first_source + source;
    parts_[source] = {};
    if (copies && exchange.longest > 0 && exchange.destinations[source].size() <= offset_) continue;
    const Slot& posted = slots[source];
    if (!await_post(index)) return false;
    const bool fits = exchange.allows_spare_room ? posted.left <= left : posted.left == left;
    if (posted.stamp != stamp_ || !fits) {
      is_truncated_ = true;
      continue;
    }
    const std::size_t stride = stride_for(exchange, posted.left);
    if (stride * exchange.part_count <= NodeExchange::inline_max) {
      parts_[source] = {posted.bytes.data() + exchange.part * stride, stride};
    } else {
      parts_[source] = {area(index) + posted.area_offset + exchange.part * stride, stride};
      prefetch(slice(parts_[source], 0, prefetch_max));
    }
  }
  return true;
}

bool NodeMemory::await_post(int index) {
  const Slot& posted = slot(index, round_);
  return await(index, post_of(round_),
               [&] { return posted.round.load(std::memory_order_acquire) == round_; });
}

// Whether `condition` holds, which it does from the post or finish `event` of the rank `index` on.
// If it does not, that rank will wake this one.
template <typename Condition>
bool NodeMemory::await(int index, std::uint64_t event, Condition condition) {
  if (!condition()) {
    if (!doorbells_.is_own_armed()) return false;
    sleeps_on_ = index;
    member(self_).awaited = event;
    member(index).sleepers[self_ / bits_per_word] |= std::uint64_t{1} << self_ % bits_per_word;
    std::atomic_thread_fence(std::memory_order_seq_cst);
    if (!condition()) return false;
  }
  // Many may have slept until the same post. Those that are awake share the system calls.
  if (sleeps_on_ == index) [[unlikely]] {
    sleeps_on_.reset();
    wake_sleepers_of(index, event);
  }
  return true;
}

void NodeMemory::copy_parts(const NodeExchange& exchange) const {
  for (int source = 0; source < exchange.source_count; ++source) {
    const std::span to = slice(exchange.destinations[source], offset_, parts_[source].size());
    copy_bytes(parts_[source].first(to.size()), to.data());
  }
}

// Evaluates a binary tree over the sources from left to right, with a stack of operands. A result
// never goes to its left operand, since a user-defined operation would then write to the right one,
// which may lie in shared memory.
void NodeMemory::combine_parts(const NodeExchange& exchange, const Reduction& reduction,
                               Buffer whole) {
  const int sources = exchange.source_count;
  const std::size_t stride = stride_for(exchange, exchange.longest - offset_);
  const std::size_t first_item = offset_ / exchange.unit;
  if (sources == 0 || first_item >= whole.count) return;
  const Buffer total = whole.slice(static_cast<std::ptrdiff_t>(first_item),
                                   std::min(stride / exchange.unit, whole.count - first_item));
  if (sources == 1) return copy({parts_[0].data(), total.count, total.type}, total);

  // Each place on the stack has two buffers for partial results, which it uses in turn.
  std::array<const void*, std::bit_width<unsigned>(ranks_max) + 1> operands;
  const std::size_t buffer_size = round_up(stride, 64);
  const std::size_t needed = 2 * buffer_size * std::bit_width<unsigned>(sources);
  if (partial_results_.size() < needed) partial_results_.resize(needed);
  int height = 0;
  for (int source = 0; source < sources; ++source) {
    const unsigned sources_after = sources - 1 - source;
    int combinations = exchange.reading != NodeExchange::Reading::combine_by_doubling
                           ? subtrees_ending_[source]
                           : std::min(std::countr_zero(sources_after), height);
    const void* value = parts_[source].data();
    for (; combinations > 0; --combinations) {
      const void* left = operands[--height];
      std::byte* buffers = &partial_results_[2 * buffer_size * height];
      void* result = left == buffers ? buffers + buffer_size : buffers;
      if (sources_after == 0 && height == 0) result = total.base;
      reduction.combine(left, value, {result, total.count, total.type});
      value = result;
    }
    operands[height++] = value;
  }
}

void NodeMemory::finish_round() {
  member(self_).finished.store(round_, std::memory_order_release);
  if (round_ % rounds_per_milestone == 0)
    member(self_).milestone.store(round_, std::memory_order_release);
  wake_sleepers_of(self_, finish_of(round_));
  round_starts_[++round_ % slot_count] = position_;
  has_posted_ = false;
  sources_ready_ = 0;
}

// Whoever clears a bit rings that rank, which sets it again before its next sleep. If this process
// is killed between the two steps, the notice of its death wakes every rank.
void NodeMemory::wake_sleepers_of(int index, std::uint64_t event) {
  std::atomic_thread_fence(std::memory_order_seq_cst);
  for (int first = 0; first < size_; first += bits_per_word) {
    std::atomic<std::uint64_t>& word = member(index).sleepers[first / bits_per_word];
    for (std::uint64_t bits = word.load(std::memory_order_relaxed); bits != 0;) {
      const int bit = std::countr_zero(bits);
      const std::uint64_t mask = std::uint64_t{1} << bit;
      bits &= ~mask;
      // A rank that was woken a moment ago may be asleep again, until a later event.
      if (member(first + bit).awaited > event) continue;
      const std::uint64_t before = word.fetch_and(~mask);
      if ((before & mask) != 0) doorbells_.ring(first + bit);
      bits &= before;
    }
  }
}

}  // namespace tocsin::messaging::collectives
