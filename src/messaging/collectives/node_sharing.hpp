// Gives a communicator's ranks on one node their NodeMemory.
//
// Setting that up costs as much as a few dozen allreduces, so it is put off until the communicator
// has proved to be in regular use. If any rank of a node cannot map the memory, that node goes on
// with messages, and tries again much later. Reductions give the same bits either way.
#pragma once

#include <cstdint>
#include <memory>

#include "messaging/collectives/node_memory.hpp"
#include "messaging/collectives/team.hpp"
#include "transport/shared_memory/shared_segment.hpp"

namespace tocsin::messaging::collectives {

class CollectiveState;

class NodeSharing final : private NodeMemory::Doorbells {
 public:
  explicit NodeSharing(CollectiveState& state) : state_(state) {}
  NodeSharing(const NodeSharing&) = delete;
  NodeSharing& operator=(const NodeSharing&) = delete;
  ~NodeSharing();

  [[nodiscard]] const Sharing& sharing() const { return sharing_; }
  // It exists once `Sharing::node_size` is not zero.
  [[nodiscard]] NodeMemory& memory() { return *memory_; }

  // Call it before each blocking collective, with the sequence number that is next. Now and then it
  // runs two collectives of its own. If they fail, so does the one that follows.
  void set_up_if_due(std::uint32_t next_collective) {
    if (next_collective >= next_setup_) [[unlikely]] {
      set_up(next_collective);
    }
  }
  // For a new communicator whose ranks on this node were all given the same zero-filled file. Its
  // first allreduce then needs no links within the node, most of which a shrink would have to open.
  void open_at_once(const Descriptor& file);

 private:
  static constexpr std::uint64_t first_setup = 16;
  static constexpr std::uint64_t never = UINT64_MAX;

  [[nodiscard]] bool is_own_armed() const override;
  void ring(int index) override;

  void set_up(std::uint32_t next_collective);
  [[nodiscard]] bool may_share();
  [[nodiscard]] std::size_t area_size();
  [[nodiscard]] std::size_t segment_size();
  void map_new_segment();
  void open();
  void release();

  CollectiveState& state_;
  PaddingBackoff padding_backoff_;
  Sharing sharing_{.padding_backoff = &padding_backoff_};
  std::uint64_t next_setup_ = first_setup;
  std::unique_ptr<transport::SharedSegment> segment_;
  bool is_counted_ = false;  // Against the limit on a process's segments.
  std::unique_ptr<NodeMemory> memory_;
};

}  // namespace tocsin::messaging::collectives
