// By default each block is sent directly, which needs a connection to every rank that gets one.
// Small, equal blocks in a large group use Bruck's algorithm instead: log2(ranks) rounds with two
// peers each, and half of all the blocks moved in each round.
//
// Where nodes have shared memory, equal blocks that are not long go through it. Between two nodes
// they then travel together, as one message each way.
#include <algorithm>
#include <vector>

#include "messaging/collectives/algorithms/patterns.hpp"
#include "messaging/collectives/algorithms/within_node.hpp"

namespace tocsin::messaging::collectives {
namespace {

// The block for the rank d ahead is kept at index d, and moves in one round for each set bit of d.
void bruck(Schedule& schedule, Team team, const ConstBlocks& to_each, const Blocks& from_each) {
  const int size = team.size();
  const std::size_t block_size = from_each[0].size();
  const Blocks kept(schedule.scratch_bytes(size * block_size).slice(0, block_size));
  const Blocks outgoing(schedule.scratch_bytes(size / 2 * block_size).slice(0, block_size));
  const Blocks incoming(schedule.scratch_bytes(size / 2 * block_size).slice(0, block_size));

  const int ahead = size - team.self;
  schedule.copy(to_each.run(team.self, ahead), kept.run(0, ahead));
  schedule.copy(to_each.run(0, team.self), kept.run(ahead, team.self));

  for (int bit = 1; bit < size; bit *= 2) {
    const auto each_run = [&](auto visit) {
      int moved = 0;
      for (int first = bit; first < size; first += 2 * bit) {
        const int length = std::min(bit, size - first);
        visit(kept.run(first, length), moved, length);
        moved += length;
      }
      return moved;
    };
    const int moving = each_run(
        [&](Buffer run, int at, int length) { schedule.copy(run, outgoing.run(at, length)); });
    schedule.receive(team.around(-bit), incoming.run(0, moving));
    schedule.send(team.around(bit), outgoing.run(0, moving));
    schedule.wait();
    each_run([&](Buffer run, int at, int length) { schedule.copy(incoming.run(at, length), run); });
  }

  for (int distance = 0; distance < size; ++distance) {
    schedule.copy(kept[distance], from_each[(team.self - distance + size) % size]);
  }
}

// Packs a matrix of blocks column by column.
ByteView transposed(Schedule& schedule, ByteView matrix, std::size_t rows, std::size_t block_size) {
  const std::size_t columns = matrix.size() / block_size / rows;
  const TypeRun run{.item = predefined(Predefined::byte).share(),
                    .length = block_size,
                    .blocks = rows,
                    .stride = static_cast<std::ptrdiff_t>(columns * block_size)};
  const auto column = std::make_shared<Datatype>(std::vector{run}, Datatype::Padding::none);
  const auto narrow =
      std::make_shared<Datatype>(*column, Bounds{0, static_cast<std::ptrdiff_t>(block_size)});
  return packed_input(schedule, {matrix.data(), columns, narrow.get()});
}

// In turn t, nodes i and j exchange if i + j = t, modulo the number of nodes. At both, rank t of
// the node (modulo its size) collects the node's blocks, sends them, and deals out those that it
// gets.
void node_by_node(Schedule& schedule, const Layout& layout, ByteView sent,
                  std::span<std::byte> received) {
  const Team node = layout.node();
  const int turns = layout.node_count();
  const std::size_t block_size = received.size() / layout.size();
  const std::size_t longest = layout.largest_node_size() * block_size;
  const auto partner_in = [&](int turn) { return (turn - layout.own_node() + turns) % turns; };
  // For each of the turns from `first` on, this rank's blocks for or from the partner's ranks.
  const auto rows_of = [&]<typename Byte>(std::span<Byte> blocks, int first) {
    const std::span rows = schedule.scratch_array<std::span<Byte>>(node.size());
    for (int turn = first; turn < std::min(turns, first + node.size()); ++turn) {
      const int partner = partner_in(turn);
      rows[turn - first] = blocks.subspan(layout.node_start(partner) * block_size,
                                          layout.node_size(partner) * block_size);
    }
    return rows;
  };

  // A matrix has a row for each sender, and a column for each receiver.
  boost::container::small_vector<std::span<std::byte>, 8> incoming;
  for (int first = 0; first < turns; first += node.size()) {
    const int turn = first + node.self;
    const ConstParts rows = rows_of(sent, first);
    const std::size_t row_size = rows[node.self].size();
    std::span<std::byte> matrix = schedule.scratch_span(node.size() * row_size);
    node_alltoall(schedule, layout, rows, cut_into_parts(schedule, matrix, node.size(), row_size),
                  longest);
    if (turn < turns && partner_in(turn) != layout.own_node()) {
      const int peer = layout.peer_on(partner_in(turn), turn);
      schedule.send(peer, buffer_of(matrix));
      matrix = schedule.scratch_span(matrix.size());
      schedule.receive(peer, writable_buffer_of(matrix));
    }
    incoming.push_back(matrix);
  }
  schedule.wait();
  for (int first = 0; first < turns; first += node.size()) {
    ConstParts columns;
    if (const ByteView matrix = incoming[first / node.size()]; !matrix.empty()) {
      const int senders = layout.node_size(partner_in(first + node.self));
      columns = cut_into_parts(schedule, transposed(schedule, matrix, senders, block_size),
                               node.size(), senders * block_size);
    }
    node_alltoall(schedule, layout, columns, rows_of(received, first), longest);
  }
}

void with_shared_memory(Schedule& schedule, const Layout& layout, ConstBuffer to_all,
                        Buffer from_all) {
  const int size = layout.size();
  const ByteView sent = packed_input(schedule, to_all);
  const std::span<std::byte> received = packed_output(schedule, from_all);
  if (layout.node_count() > 1) {
    node_by_node(schedule, layout, sent, received);
  } else {
    const std::size_t block_size = received.size() / size;
    const auto fit = schedule.carry(Fit::whole);
    node_alltoall(schedule, layout, cut_into_parts(schedule, sent, size, block_size),
                  cut_into_parts(schedule, received, size, block_size), block_size);
  }
  unpack_output(schedule, received, from_all);
}

// Longer blocks are better copied once, by their receivers, or sent as messages of their own.
bool suits_shared_memory(const Layout& layout, std::size_t block_size) {
  constexpr int turns_per_rank_max = 16;
  if (layout.node_count() == 1) return block_size <= 16 << 10;
  return layout.in_order() && block_size <= short_message &&
         layout.node_count() <= turns_per_rank_max * layout.lane_count();
}

// The blocks to send, with the size of those to receive. MPI requires that the two sizes are equal,
// but other libraries allow room to spare.
ConstBuffer resized_blocks(Schedule& schedule, const ConstBlocks& blocks, int count,
                           std::size_t size) {
  if (blocks[0].size() == size) return blocks.run(0, count);
  const Blocks resized(
      writable_buffer_of(schedule.scratch_array<std::byte>(count * size).first(size)));
  for (int rank = 0; rank < count; ++rank) schedule.copy(blocks[rank], resized[rank]);
  return resized.run(0, count);
}

}  // namespace

void alltoall(Schedule& schedule, const Layout& layout, const ConstBlocks* to_each,
              const Blocks& from_each) {
  constexpr int enough_ranks = 16;
  constexpr std::size_t small_block = 256;
  const Team team = layout.all();
  if (from_each.equal() && from_each[0].size() == 0) return;
  const auto to_all = [&]() -> ConstBuffer {
    if (to_each == nullptr) return from_each.run(0, team.size());
    return resized_blocks(schedule, *to_each, team.size(), from_each[0].size());
  };
  if (from_each.equal() && all_share_memory(schedule, layout) &&
      suits_shared_memory(layout, from_each[0].size())) {
    return with_shared_memory(schedule, layout, to_all(), from_each.run(0, team.size()));
  }
  const std::size_t bruck_limit = team.size() > small_group ? short_message : small_block;
  if (from_each.equal() && team.size() >= enough_ranks && from_each[0].size() <= bruck_limit) {
    const ConstBuffer sent = to_all();
    return bruck(schedule, team, ConstBlocks(sent.slice(0, sent.count / team.size())), from_each);
  }
  if (to_each != nullptr && !from_each.equal() && team.size() >= enough_ranks / 2 &&
      all_share_memory(schedule, layout) && suits_shared_memory(layout, 0)) {
    return alltoall_padded_if_short(schedule, layout, *to_each, from_each);
  }
  if (to_each != nullptr) return exchange_blocks(schedule, team, *to_each, from_each);

  std::vector<ConstBuffer> saved;
  for (int rank = 0; rank < team.size(); ++rank) {
    const Buffer packed = schedule.scratch_bytes(from_each[rank].size());
    schedule.copy(from_each[rank], packed);
    saved.push_back(packed);
  }
  exchange_blocks(schedule, team, ConstBlocks(saved), from_each);
}

}  // namespace tocsin::messaging::collectives
