#include "messaging/collectives/intercomm_collectives.hpp"

#include <numeric>

#include "messaging/collectives/algorithms/patterns.hpp"

namespace tocsin::messaging::collectives {

void IntercommCollectives::broadcast_to_others(ConstBuffer buffer) {
  schedule_.send(remote_[0], buffer);
}

void IntercommCollectives::broadcast_from(int root, Buffer buffer) {
  if (leads()) schedule_.receive(remote_[root], buffer);
  schedule_.wait();
  broadcast(schedule_, local_, buffer, 0);
}

void IntercommCollectives::gather_from_others(const Blocks& all) {
  const auto fit = schedule_.carry(Fit::whole);
  for (int rank = 0; rank < remote_.size(); ++rank) schedule_.receive(remote_[rank], all[rank]);
}

void IntercommCollectives::gather_to(int root, ConstBuffer mine) {
  const auto fit = schedule_.carry(Fit::whole);
  schedule_.send(remote_[root], mine);
}

void IntercommCollectives::scatter_to_others(const ConstBlocks& all) {
  const auto fit = schedule_.carry(Fit::whole);
  for (int rank = 0; rank < remote_.size(); ++rank) schedule_.send(remote_[rank], all[rank]);
}

void IntercommCollectives::scatter_from(int root, Buffer mine) {
  const auto fit = schedule_.carry(Fit::whole);
  schedule_.receive(remote_[root], mine);
}

void IntercommCollectives::reduce_from_others(Buffer result) {
  schedule_.receive(remote_[0], result);
}

void IntercommCollectives::reduce_to(int root, ConstBuffer input) {
  const Buffer total = leads() ? schedule_.scratch_like(input) : Buffer();
  reduce(schedule_, local_, input, total.base, 0);
  if (leads()) schedule_.send(remote_[root], total);
}

void IntercommCollectives::allgather(ConstBuffer mine, const Blocks& all) {
  std::size_t size = 0;
  for (int rank = 0; rank < remote_.size(); ++rank) size += all[rank].size();
  const Buffer packed = schedule_.scratch_bytes(size);
  const auto each_block = [&](auto visit) {
    std::size_t offset = 0;
    for (int rank = 0; rank < remote_.size(); offset += all[rank++].size()) {
      visit(rank, packed.slice(offset, all[rank].size()));
    }
  };

  gather_to(0, mine);
  if (leads()) {
    const auto fit = schedule_.carry(Fit::whole);
    each_block([&](int rank, Buffer block) { schedule_.receive(remote_[rank], block); });
  }
  schedule_.wait();
  broadcast(schedule_, local_, packed, 0);
  each_block([&](int rank, Buffer block) { schedule_.copy(block, all[rank]); });
}

void IntercommCollectives::alltoall(const ConstBlocks& to_each, const Blocks& from_each) {
  exchange_blocks(schedule_, remote_, to_each, from_each, local_.size());
}

void IntercommCollectives::allreduce(const void* input, Buffer result) {
  reduce_to(0, {input, result.count, result.type});
  broadcast_from(0, result);
}

void IntercommCollectives::reduce_scatter(const void* input, std::span<const std::int64_t> counts,
                                          Buffer result) {
  const Buffer total = schedule_.scratch_like(
      {input, static_cast<std::size_t>(std::reduce(counts.begin(), counts.end())), result.type});
  allreduce(input, total);
  const auto first =
      std::accumulate(counts.begin(), counts.begin() + local_.self(), std::ptrdiff_t{0});
  schedule_.copy(total.slice(first, result.count), result);
}

}  // namespace tocsin::messaging::collectives
