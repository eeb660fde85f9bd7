#include "messaging/collectives/algorithms/within_node.hpp"

#include <utility>

#include "messaging/collectives/algorithms/patterns.hpp"
#include "messaging/collectives/node_memory.hpp"
#include "messaging/collectives/pairwise.hpp"

namespace tocsin::messaging::collectives {

bool combines_in_shared_memory(const Datatype& type) {
  return (type.name() || type.is_array()) &&
         std::cmp_less_equal(type.extent(), NodeMemory::unit_max);
}

void node_broadcast(Schedule& schedule, const Layout& layout, Buffer buffer, int root) {
  if (!shares_memory(schedule, layout))
    return tree_broadcast(schedule, layout.node_tree(root, radix_for(buffer.size())), buffer);
  if (layout.node().self == root) {
    const ConstParts posted = schedule.scratch_array(1, packed_input(schedule, buffer));
    NodeExchange& exchange = schedule.exchange_within_node(buffer.size());
    exchange.posted = posted;
    return;
  }
  const Parts received = schedule.scratch_array(1, packed_output(schedule, buffer));
  NodeExchange& exchange = schedule.exchange_within_node(buffer.size());
  exchange.first_source = root;
  exchange.source_count = 1;
  exchange.destinations = received.data();
  unpack_output(schedule, received[0], buffer);
}

void node_reduce(Schedule& schedule, const Layout& layout, ConstBuffer input, void* result,
                 int root) {
  // Beyond this, one rank takes longer to combine all the inputs than a tree of ranks does.
  constexpr std::size_t flat_size_max = 8 << 10;
  const Team node = layout.node();
  if (shares_memory(schedule, layout) && combines_in_shared_memory(*input.type) &&
      (input.size() <= flat_size_max || node.size() == 2)) {
    return node_combine(schedule, layout, NodeExchange::Reading::combine_pairwise, input,
                        node.self == root ? node.size() : 0, result);
  }
  reduce_to_root(schedule, node, layout.node_tree(root, radix_for(input.size())), input, result);
}

void node_allgather(Schedule& schedule, const Layout& layout, ByteView own, Parts parts,
                    std::size_t longest) {
  const Team node = layout.node();
  std::span<std::byte> own_part;
  if (node.self < std::ssize(parts)) own_part = std::exchange(parts[node.self], {});
  if (node.size() > 1 && longest > 0) {
    const ConstParts posted = schedule.scratch_array(own.empty() ? 0 : 1, own);
    NodeExchange& exchange = schedule.exchange_within_node(longest);
    exchange.posted = posted;
    exchange.source_count = static_cast<int>(parts.size());
    exchange.destinations = parts.data();
  }
  if (!own_part.empty()) schedule.copy(buffer_of(own), writable_buffer_of(own_part));
}

void node_alltoall(Schedule& schedule, const Layout& layout, ConstParts to_each, Parts from_each,
                   std::size_t longest, int first_source) {
  const Team node = layout.node();
  const int own_source = node.self - first_source;
  const ByteView own = to_each.empty() ? ByteView() : std::exchange(to_each[node.self], {});
  std::span<std::byte> own_part;
  if (own_source >= 0 && own_source < std::ssize(from_each))
    own_part = std::exchange(from_each[own_source], {});
  if (node.size() > 1 && longest > 0) {
    NodeExchange& exchange = schedule.exchange_within_node(longest);
    exchange.part_count = node.size();
    exchange.posted = to_each;
    exchange.part = node.self;
    exchange.first_source = first_source;
    exchange.source_count = static_cast<int>(from_each.size());
    exchange.destinations = from_each.data();
  }
  if (!own_part.empty()) schedule.copy(buffer_of(own), writable_buffer_of(own_part));
}

void node_reduce_scatter(Schedule& schedule, const Layout& layout, ConstParts parts,
                         std::size_t longest, Buffer result) {
  const Team node = layout.node();
  if (longest == 0) return;
  if (node.size() == 1) return schedule.copy({parts[0].data(), result.count, result.type}, result);
  // Longer parts are better copied once, by their receivers, than into shared memory and out again.
  constexpr std::size_t shared_part_max = 12 << 10;
  if (longest > shared_part_max && std::ssize(parts) == node.size() && node.size() <= small_group &&
      schedule.sharing().has_core_per_rank) {
    const std::span counts = schedule.scratch_array<std::int64_t>(node.size());
    ConstBuffer whole{parts[0].data(), 0, result.type};
    for (int index = 0; index < node.size(); ++index)
      whole.count += counts[index] = parts[index].size() / result.type->size();
    return reduce_scatter_chunks(schedule, node, Chunks::counted(counts), whole, result);
  }
  NodeExchange& exchange = schedule.exchange_within_node(longest);
  exchange.part_count = static_cast<int>(parts.size());
  exchange.unit = result.type->extent();
  exchange.posted = parts;
  exchange.reading = NodeExchange::Reading::combine_pairwise;
  exchange.part = node.self;
  exchange.source_count = result.count > 0 ? node.size() : 0;
  exchange.total = result;
}

void node_combine(Schedule& schedule, const Layout& layout, NodeExchange::Reading order,
                  ConstBuffer input, int sources, void* result) {
  const Buffer total{result, input.count, input.type};
  if (layout.node().size() == 1) return sources > 0 ? schedule.copy(input, total) : void();
  // The padding after the last item, as of an MPI_DOUBLE_INT, is not part of the buffer.
  const std::size_t extent = input.type->extent();
  const std::size_t padding = input.count > 0 ? extent - input.type->true_bounds().upper : 0;
  const ConstParts posted = schedule.scratch_array(
      1, ByteView(static_cast<const std::byte*>(input.base), input.count * extent - padding));
  NodeExchange& exchange = schedule.exchange_within_node(input.count * extent);
  exchange.unit = extent;
  exchange.posted = posted;
  exchange.reading = order;
  exchange.source_count = sources;
  exchange.total = total;
}

ByteView packed_input(Schedule& schedule, ConstBuffer buffer) {
  if (buffer.contiguous())
    return {static_cast<const std::byte*>(buffer.first_byte()), buffer.size()};
  const Buffer packed = schedule.scratch_bytes(buffer.size());
  schedule.copy(buffer, packed);
  return packed_output(schedule, packed);
}

std::span<std::byte> packed_output(Schedule& schedule, Buffer buffer) {
  if (!buffer.contiguous()) buffer = schedule.scratch_bytes(buffer.size());
  return {static_cast<std::byte*>(buffer.first_byte()), buffer.size()};
}

void unpack_output(Schedule& schedule, ByteView packed, Buffer buffer) {
  if (!buffer.contiguous()) schedule.copy(buffer_of(packed), buffer);
}

}  // namespace tocsin::messaging::collectives
