#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "board/board.hpp"
#include "board/channel.hpp"
#include "board/loaded_code.hpp"
#include "board/messages.hpp"

namespace tocsin::board {

// A process's connection to its agent: the channel, the board, and its own slot on the board.
class AgentClient {
 public:
  // Attaches to the agent that started this process, or starts a singleton agent. From then on the
  // agent detects the process's death at once. The result is never destroyed, since the kernel must
  // still find the liveness lock when the process ends.
  [[nodiscard]] static AgentClient& attach();
  // Uses the channel and the board, and changes nothing process-wide. `first` is the StartupInfo.
  AgentClient(Channel channel, ChannelMessage<AgentReply> first);

  // The descriptors that this object holds, which an image must leave out.
  [[nodiscard]] std::vector<int> descriptors() const;
  // For a process that was restored from an image: attaches to the agent at the other end of
  // `channel`, whose board takes the place of the old one. The calling thread must never end.
  void reattach(Descriptor channel);

  // The founders and the nodes that have joined so far, evicted or not.
  [[nodiscard]] std::uint32_t seat_count() {
    return startup_info().node_count + board().newcomer_count();
  }
  [[nodiscard]] const StartupInfo& startup_info() const { return startup_info_; }
  // The processes that this attempt started with, by world rank.
  [[nodiscard]] std::vector<ProcessId> first_processes() const;

  [[nodiscard]] Board& board() { return board_; }
  [[nodiscard]] ProcessSlot& slot() { return *slot_; }
  // The slot of a process on the same node.
  [[nodiscard]] ProcessSlot& slot_of(ProcessId process) const;
  [[nodiscard]] int doorbell_descriptor() const { return doorbell_.get(); }
  [[nodiscard]] int channel_descriptor() const { return channel_.descriptor(); }

  // Once this returns, the agent will get the request even if the process is killed.
  void send(const AgentRequest& request, std::span<const int> descriptors = {});
  // The same for a request that the agent need not see at once. See DeferredRequests.
  void defer(const AgentRequest& request);

  // Tells the agent of any library that has been loaded since the last call.
  void report_loaded_code();
  void report_finalizing(bool departs);

  [[nodiscard]] bool has_replies() const {
    return slot_->reply_count.load(std::memory_order_acquire) !=
           slot_->replies_read.load(std::memory_order_relaxed);
  }
  // Call it until it returns nothing. Throws if the agent is gone.
  [[nodiscard]] std::optional<ChannelMessage<AgentReply>> receive();
  // The same for a thread of the library. `has_replies` stays true, since the agent takes its end
  // to mean that the program is in an MPI call.
  [[nodiscard]] std::optional<ChannelMessage<AgentReply>> receive_in_background();
  // Returns when there is something to `receive`, or sooner.
  void await_reply() const;
  // Throws if the agent is gone. Reads no reply.
  void check_agent() const;
  // Blocks while the lease has lapsed: the node may have been evicted, so the process must not act.
  void await_lease() const;
  // Returns when the agent has closed the channel, unless it kills the process first.
  void await_hangup() const;

  // Sends the revoke to the agent, and then posts it on the board. In the other order, a kill in
  // between would leave the group revoked on this node alone.
  void revoke(ContextId group);

 private:
  Channel channel_;
  StartupInfo startup_info_;
  Board board_;
  Descriptor doorbell_;
  ProcessSlot* slot_;
  std::optional<std::uint64_t> replies_read_in_background_;
  Instant job_start_ =
      Clock::now() - std::chrono::nanoseconds(wall_clock_ns() - startup_info_.job_start_ns);
  std::uint64_t search_paths_ = checksum_of_search_paths();
};

}  // namespace tocsin::board
