// An all-to-all of varying blocks costs a message for each block. If those are many and all short,
// it is far cheaper to pad them to one size, so that they can travel together as equal blocks do.
//
// No rank knows the others' sizes, so it takes an allreduce to tell. That would slow a program
// whose exchanges are sparse or long, so each refusal is followed by a growing number of calls that
// do not ask.
#include <algorithm>
#include <cstring>

#include "messaging/collectives/algorithms/patterns.hpp"

namespace tocsin::messaging::collectives {
namespace {

using Length = std::uint64_t;  // Precedes the data in each padded block.

void exchange_padded(Schedule& schedule, const Layout& layout, std::span<const ConstBuffer> to_each,
                     std::span<const Buffer> from_each, std::size_t longest) {
  const std::size_t padded_size = sizeof(Length) + longest;
  const std::span sent = schedule.scratch_span(layout.size() * padded_size);
  const std::span received = schedule.scratch_span(sent.size());
  std::memset(sent.data(), 0, sent.size());
  for (int rank = 0; rank < layout.size(); ++rank) {
    const Length length = to_each[rank].size();
    std::memcpy(&sent[rank * padded_size], &length, sizeof length);
    pack(to_each[rank], sent.subspan(rank * padded_size + sizeof length, length));
  }
  const auto fit = schedule.carry(Fit::pieces);
  const ConstBlocks blocks(buffer_of(sent.first(padded_size)));
  alltoall(schedule, layout, &blocks, Blocks(writable_buffer_of(received.first(padded_size))));
  schedule.then([=](Schedule& rest) {
    for (std::size_t rank = 0; rank < from_each.size(); ++rank) {
      Length length = 0;
      std::memcpy(&length, &received[rank * padded_size], sizeof length);
      length = std::min<Length>(length, longest);  // After a failure, nothing has been received.
      rest.copy(buffer_of(received.subspan(rank * padded_size + sizeof length, length)),
                from_each[rank]);
    }
  });
}

bool is_worth_padding(const Layout& layout, std::size_t longest, std::size_t most_blocks) {
  constexpr std::size_t blocks_min = 8;
  // How many bytes can be moved for the cost of one message.
  const std::size_t message_cost = layout.node_count() == 1 ? 256 : short_message;
  return most_blocks >= blocks_min &&
         (sizeof(Length) + longest) * layout.size() <= most_blocks * message_cost;
}

template <typename Memory>
auto listed(Schedule& schedule, const BlocksOf<Memory>& blocks, int count) {
  const std::span list = schedule.scratch_array<TypedMemory<Memory>>(count);
  for (int rank = 0; rank < count; ++rank) schedule.keep(*(list[rank] = blocks[rank]).type);
  return list;
}

}  // namespace

void alltoall_padded_if_short(Schedule& schedule, const Layout& layout, const ConstBlocks& to_each,
                              const Blocks& from_each) {
  PaddingBackoff& backoff = *schedule.sharing().padding_backoff;
  if (backoff.calls_left > 0) {
    --backoff.calls_left;
    return exchange_blocks(schedule, layout.all(), to_each, from_each);
  }
  const std::span<const ConstBuffer> sent = listed(schedule, to_each, layout.size());
  const std::span<const Buffer> received = listed(schedule, from_each, layout.size());
  const std::span maxima = schedule.scratch_array<std::uint64_t>(2);
  maxima[0] = std::ranges::max(sent, {}, &ConstBuffer::size).size();
  maxima[1] = layout.size() - std::ranges::count(sent, 0U, &ConstBuffer::size);
  const Datatype& type = predefined(Predefined::uint64);
  schedule.reduce_with(*Reduction::of(Operator::maximum, type));
  allreduce(schedule, layout, maxima.data(), {maxima.data(), maxima.size(), &type});

  schedule.then([=, &layout, &backoff](Schedule& rest) {
    if (is_worth_padding(layout, maxima[0], maxima[1])) {
      backoff = {};
      return exchange_padded(rest, layout, sent, received, maxima[0]);
    }
    constexpr int interval_max = 64;
    backoff.calls_left = backoff.interval = std::clamp(2 * backoff.interval, 1, interval_max);
    exchange_blocks(rest, layout.all(), ConstBlocks(sent), Blocks(received));
  });
}

}  // namespace tocsin::messaging::collectives
