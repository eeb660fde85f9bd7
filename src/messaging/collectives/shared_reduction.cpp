#include "messaging/collectives/shared_reduction.hpp"

#include <array>
#include <atomic>
#include <limits>
#include <utility>

#include "base/error.hpp"
#include "messaging/collectives/algorithms/patterns.hpp"
#include "messaging/engine/engine.hpp"

namespace tocsin::messaging::collectives {
namespace {

using transport::SharedSegment;

constexpr std::size_t line = 64;
constexpr std::size_t value_max = short_message;
constexpr int radix = radix_for(value_max);

// Which calls on a communicator, counting from 1, set up its shared segment; the call after these
// two opens it. Setup costs as much as a few dozen allreduces, so it is put off until the
// communicator has proved to be in regular use.
constexpr int handle_exchange_call_number = 16;
constexpr int attach_call_number = handle_exchange_call_number + 1;

// Each segment costs a descriptor and a mapping, and a program may have thousands of communicators.
constexpr int segments_max = 32;
int segment_count = 0;  // Guarded by the engine's lock.

std::size_t footprint(ConstBuffer value) { return value.count * value.type->extent(); }
std::size_t cell_stride(ConstBuffer value) { return (footprint(value) + line - 1) / line * line; }

}  // namespace

// Processors fetch cache lines in pairs. A short result shares a line with `posted_round`.
struct SharedReduction::Header {
  alignas(2 * line) std::atomic<int> joined;
  alignas(2 * line) std::atomic<std::uint64_t> inputs_written;  // Over all rounds.
  alignas(2 * line) std::atomic<std::uint64_t> posted_round;
  alignas(std::max_align_t) std::array<std::byte, value_max> result;
};

SharedReduction::SharedReduction(Context& context, const Layout& layout)
    : context_(context),
      node_(layout.node()),
      single_node_(layout.node_count() == 1),
      order_(node_.size()),
      tree_(pairwise_tree(node_, 0, radix)) {}

SharedReduction::~SharedReduction() { release(); }

bool SharedReduction::holds(ConstBuffer value) {
  return value.type->name().has_value() && footprint(value) <= value_max;
}

void SharedReduction::open_at_once(const Descriptor& file) {
  // There are always at least two ranks.
  static_assert(sizeof(Header) + 2 * value_max <= 2 * board::AgreementDecided::memory_per_member);
  segment_ = SharedSegment::map(file.get(), segment_size());
  if (!segment_) throw_system_error("map a group's memory");
  open_ = true;
}

// Each allreduce during setup acts as a barrier, so all ranks finish one stage before the next.
void SharedReduction::advance_setup(Schedule& schedule, const Tree& tree) {
  if (calls_ > attach_call_number) return;
  ++calls_;
  const bool may_map = segment_count < segments_max;
  if (calls_ == handle_exchange_call_number) {
    if (node_.self == 0 && may_map) adopt(SharedSegment::make(segment_size()));
    if (segment_) segment_handle_ = segment_->segment_handle();
    tree_broadcast(schedule, tree,
                   writable_buffer_of(std::as_writable_bytes(std::span(&segment_handle_, 1))));
  } else if (calls_ == attach_call_number) {
    if (node_.self != 0 && may_map) adopt(SharedSegment::join(segment_handle_, segment_size()));
  } else if (calls_ > attach_call_number) {
    open_ = segment_ && header().joined == node_.size();
    if (!open_) release();
  }
}

void SharedReduction::adopt(std::unique_ptr<SharedSegment> segment) {
  if (!segment) return;
  segment_ = std::move(segment);
  ++segment_count;
  ++header().joined;
}

void SharedReduction::release() {
  // A segment from `open_at_once` holds no descriptor, and was not counted.
  if (std::exchange(segment_, nullptr) && calls_ > 0) --segment_count;
}

SharedReduction::Header& SharedReduction::header() const {
  return *reinterpret_cast<Header*>(segment_->memory());
}

std::size_t SharedReduction::segment_size() const {
  return sizeof(Header) + node_.size() * value_max;
}

Buffer SharedReduction::cell(int index, Buffer like) const {
  return {segment_->memory() + sizeof(Header) + index * cell_stride(like), like.count, like.type};
}

bool SharedReduction::combine(const Reduction& reduction, const void* input, Buffer result) {
  if (!input_written_) write_input(input, result);
  if (!combines_) return true;
  if (header().inputs_written.load(std::memory_order_acquire) != round_ * node_.size())
    return false;
  if (result.count > 0) combine_cells(reduction, result);
  return true;
}

// Evaluates the pairwise tree from left to right, with a stack of operands. All other ranks wait
// for this, and recursion took twice the instructions. Partial results are not written to the
// cells, which would take those cache lines from their owners.
void SharedReduction::combine_cells(const Reduction& reduction, Buffer result) {
  const int size = node_.size();
  const std::size_t stride = cell_stride(result);
  const auto* next = static_cast<const std::byte*>(cell(0, result).base);
  // Overlaps the cache misses.
  for (int index = 0; index < size; ++index) __builtin_prefetch(next + index * stride);

  partials_.resize(order_.depth() * value_max);
  std::array<const void*, std::numeric_limits<int>::digits> left_operands;
  std::size_t waiting = 0;
  const auto combine = [&](const void* left, const void* right) {
    void* total = waiting == 0 ? result.base : &partials_[waiting * stride];
    reduction.combine(left, right, {total, result.count, result.type});
    return total;
  };
  for (int index = 0, pair = 0; index < size; ++index, ++pair, next += stride) {
    // A pair of sibling leaves holds one cell or two.
    const void* value = next;
    if (index + 1 < order_.index_at(2 * pair + 2)) {
      ++index;
      next += stride;
      value = combine(value, next);
    }
    // Each trailing 1 bit of the pair's number stands for a larger subtree that it completes.
    for (int bits = pair; (bits & 1) != 0; bits >>= 1)
      value = combine(left_operands[--waiting], value);
    left_operands[waiting++] = value;
  }
}

void SharedReduction::write_input(const void* input, Buffer like) {
  copy({input, like.count, like.type}, cell(node_.self, like));
  input_written_ = true;
  const bool is_last = ++header().inputs_written == ++round_ * node_.size();
  combines_ = single_node_ ? is_last : node_.self == 0;
  if (is_last && !combines_) wake(node_[0]);
}

bool SharedReduction::broadcast(Buffer result) {
  const Buffer posted{header().result.data(), result.count, result.type};
  if (combines_) {
    copy(result, posted);
    header().posted_round.store(round_, std::memory_order_release);
    if (node_.self != 0) wake(node_[0]);
  } else if (header().posted_round.load(std::memory_order_acquire) == round_) {
    copy(posted, result);
  } else {
    return false;
  }
  // Sleeping ranks are woken along the tree, which spreads the system calls. A rank wakes its
  // children before it completes, so a round that a dead rank is known to have completed leaves
  // none asleep.
  for (const Subtree& child : tree_.children) wake(child.peer);
  input_written_ = false;
  return true;
}

void SharedReduction::wake(int peer) const { context_.engine().wake(context_.members()[peer]); }

}  // namespace tocsin::messaging::collectives
