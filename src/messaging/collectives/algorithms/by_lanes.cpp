#include "messaging/collectives/algorithms/by_lanes.hpp"

#include <algorithm>

#include "messaging/collectives/algorithms/patterns.hpp"

namespace tocsin::messaging::collectives {
namespace {

// A stripe that is shorter than this costs more to hand over than to combine or copy.
constexpr std::size_t stripe_min_within_node = 64;
constexpr std::size_t stripe_min_between_nodes = 4 << 10;

// How a message of `size` bytes is cut into stripes, at multiples of `unit` bytes.
class Stripes {
 public:
  Stripes(std::size_t size, std::size_t unit, int count_max, std::size_t size_min)
      : count_(static_cast<int>(std::clamp<std::size_t>(size / size_min, 1, count_max))),
        longest_((size / unit + count_ - 1) / count_ * unit) {}

  [[nodiscard]] std::size_t longest() const { return longest_; }
  template <typename Byte>
  [[nodiscard]] std::span<std::span<Byte>> of(Schedule& schedule, std::span<Byte> bytes) const {
    return cut_into_parts(schedule, bytes, count_, longest_);
  }

 private:
  int count_;
  std::size_t longest_;
};

// Empty if this rank's lane has no stripe.
template <typename Part>
Part own_stripe(const Layout& layout, std::span<Part> stripes) {
  const int lane = layout.node().self;
  return lane < std::ssize(stripes) ? stripes[lane] : Part();
}

// Each lane combines its stripe of the node's inputs, and passes that to `between_nodes`, which
// returns whether this node is to get the result. If so, each rank whose `result` is not null
// collects all the stripes.
void reduce_stripes(Schedule& schedule, const Layout& layout, const Stripes& stripes,
                    ConstBuffer input, void* result, auto between_nodes) {
  const ConstParts inputs = stripes.of(schedule, packed_input(schedule, input));
  Parts results;
  if (result != nullptr)
    results = stripes.of(schedule, std::span(static_cast<std::byte*>(result), input.size()));
  const std::span<std::byte> own = result != nullptr
                                       ? own_stripe(layout, results)
                                       : schedule.scratch_span(own_stripe(layout, inputs).size());
  const Buffer total{own.data(), own.size() / input.type->size(), input.type};
  node_reduce_scatter(schedule, layout, inputs, stripes.longest(), total);
  if (between_nodes(total)) node_allgather(schedule, layout, own, results, stripes.longest());
}

Stripes stripes_within_node(const Layout& layout, ConstBuffer input) {
  return {input.size(), input.type->size(), layout.node().size(), stripe_min_within_node};
}

}  // namespace

void broadcast_by_lanes(Schedule& schedule, const Layout& layout, Buffer buffer, int root) {
  // A buffer that could hold a stripe cannot tell one from a whole message.
  const auto fit =
      schedule.carry(buffer.size() < stripe_min_between_nodes ? schedule.fit() : Fit::pieces);
  const Layout::Location origin = layout.location_of(root);
  const bool is_on_roots_node = origin.node == layout.own_node();
  const std::span<std::byte> bytes = packed_output(schedule, buffer);
  if (layout.self() == root && !buffer.contiguous())
    schedule.copy(buffer, writable_buffer_of(bytes));
  if (is_on_roots_node) node_broadcast(schedule, layout, writable_buffer_of(bytes), origin.within);

  const Stripes stripes(bytes.size(), 1, layout.lane_count(), stripe_min_between_nodes);
  const Parts parts = stripes.of(schedule, bytes);
  const std::span<std::byte> own = own_stripe(layout, parts);
  if (!own.empty()) broadcast(schedule, layout.lane(), writable_buffer_of(own), origin.node);
  if (!is_on_roots_node) node_allgather(schedule, layout, own, parts, stripes.longest());
  if (layout.self() != root) unpack_output(schedule, bytes, buffer);
}

bool may_reduce_by_lanes(const Schedule& schedule, const Layout& layout, const Datatype& type) {
  // One small node would leave most cores of the others idle.
  const bool is_balanced = 4 * layout.lane_count() >= layout.largest_node_size();
  return is_balanced && all_share_memory(schedule, layout) && may_go_by_node(schedule, layout) &&
         type.contiguous(2) && combines_in_shared_memory(type);
}

void reduce_by_lanes(Schedule& schedule, const Layout& layout, ConstBuffer input, void* result,
                     std::optional<int> root) {
  if (root && layout.self() != root) result = nullptr;
  if (layout.node_count() == 1) return node_allreduce_by_lanes(schedule, layout, input, result);
  const Stripes stripes(input.size(), input.type->size(), layout.lane_count(),
                        stripe_min_between_nodes);
  const int last_node = root ? layout.location_of(*root).node : layout.own_node();
  reduce_stripes(schedule, layout, stripes, input, result, [&](Buffer total) {
    if (total.count > 0 && root) reduce(schedule, layout.lane(), total, total.base, last_node);
    if (total.count > 0 && !root) allreduce(schedule, layout.lane(), total.base, total);
    return layout.own_node() == last_node;
  });
}

void node_allreduce_by_lanes(Schedule& schedule, const Layout& layout, ConstBuffer input,
                             void* result) {
  reduce_stripes(schedule, layout, stripes_within_node(layout, input), input, result,
                 [](Buffer /*total*/) { return true; });
}

// Lane i's stripe is the blocks of its own ranks.
void reduce_scatter_by_lanes(Schedule& schedule, const Layout& layout, const void* input,
                             std::span<const std::int64_t> counts, Buffer result) {
  const Team node = layout.node();
  const std::span lane_counts = schedule.scratch_array<std::int64_t>(layout.node_count());
  std::size_t stripe_count = 0;
  for (int target = 0; target < layout.node_count(); ++target)
    stripe_count += lane_counts[target] = counts[layout.node_start(target) + node.self];
  const Buffer stripe =
      layout.node_count() == 1 ? result : schedule.scratch_like(result.slice(0, stripe_count));

  const auto* next = static_cast<const std::byte*>(input);
  std::ptrdiff_t filled = 0;
  for (int target = 0; target < layout.node_count(); filled += lane_counts[target++]) {
    const ConstParts blocks = schedule.scratch_array<ByteView>(node.size());
    for (int lane = 0; lane < node.size(); next += blocks[lane++].size())
      blocks[lane] = {next, counts[layout.node_start(target) + lane] * result.type->size()};
    node_reduce_scatter(schedule, layout, blocks, longest_of(blocks),
                        stripe.slice(filled, lane_counts[target]));
  }
  if (layout.node_count() > 1)
    reduce_scatter(schedule, layout.lane(), stripe.base, lane_counts, result);
}

}  // namespace tocsin::messaging::collectives
