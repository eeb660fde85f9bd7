// Collectives on an intercommunicator, where each group receives the other's data. Data crosses
// either between the two groups' rank 0, or directly from rank to rank.
#pragma once

#include "messaging/collectives/algorithms.hpp"

namespace tocsin::messaging::collectives {

class IntercommCollectives {
 public:
  // `remote.self` is this process's rank in `local`.
  IntercommCollectives(Schedule& schedule, const Layout& local, Team remote)
      : schedule_(schedule), local_(local), remote_(remote) {}

  // At a root. The other ranks of its group have nothing to do.
  void broadcast_to_others(ConstBuffer buffer);
  void gather_from_others(const Blocks& all);
  void scatter_to_others(const ConstBlocks& all);
  void reduce_from_others(Buffer result);

  // In the group that does not contain the root.
  void broadcast_from(int root, Buffer buffer);
  void gather_to(int root, ConstBuffer mine);
  void scatter_from(int root, Buffer mine);
  void reduce_to(int root, ConstBuffer input);

  void allgather(ConstBuffer mine, const Blocks& all);
  void alltoall(const ConstBlocks& to_each, const Blocks& from_each);
  void allreduce(const void* input, Buffer result);
  void reduce_scatter(const void* input, std::span<const std::int64_t> counts, Buffer result);

 private:
  [[nodiscard]] bool leads() const { return local_.self() == 0; }

  Schedule& schedule_;
  const Layout& local_;
  Team remote_;
};

}  // namespace tocsin::messaging::collectives
