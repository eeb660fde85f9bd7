#pragma once

#include <cstddef>
#include <memory>
#include <span>
#include <vector>

#include "base/time.hpp"
#include "board/agent_client.hpp"
#include "transport/link.hpp"

namespace tocsin::transport {

// All the links of one process: creates them, polls them, and sleeps until one has work.
class LinkManager {
 public:
  virtual ~LinkManager() = default;

  // The link is polled for as long as it exists. It must not outlive the manager.
  [[nodiscard]] virtual std::unique_ptr<Link> make_link(ProcessId peer, Inbox& inbox) = 0;

  [[nodiscard]] virtual bool has_memory_links() const = 0;

  // Each delivers what has arrived, and returns whether anything happened.
  virtual bool poll_memory() = 0;
  virtual bool poll_sockets() = 0;  // Costs a system call, unless there are no sockets.

  // To sleep: prepare, look for work once more, sleep if there is none, and finish. Whatever a peer
  // or the agent does after `prepare_to_sleep` ends the sleep. During `sleep`, other threads may
  // make any call but these four and `poll_sockets`.
  virtual void prepare_to_sleep(std::uint64_t generation_seen) = 0;
  [[nodiscard]] virtual bool may_sleep() = 0;  // Call it after the last look for work.
  virtual void sleep(Duration limit) = 0;      // May return early.
  virtual void finish_sleep() = 0;
  // Ends another thread's sleep.
  virtual void interrupt_sleep() = 0;
  // Like `prepare_to_sleep`, but returns a descriptor that becomes readable when there is work.
  // Polling it consumes no event, so other threads may meanwhile make any call at all.
  [[nodiscard]] virtual int prepare_to_watch(std::uint64_t generation_seen) = 0;

  // These bracket a checkpoint, and close and open again what no image can hold.
  virtual void suspend() = 0;
  virtual void resume() = 0;
  // The descriptors that an image of the process must leave out.
  [[nodiscard]] virtual std::vector<int> descriptors() const = 0;
  // The memory of network devices, which the image must leave out too.
  [[nodiscard]] virtual std::vector<std::span<const std::byte>> device_mappings() const {
    return {};
  }
  // A restored process takes these steps in turn. The first does not allocate, and comes before any
  // peer runs. The second follows `AgentClient::reattach`.
  virtual void renew_identity() = 0;
  virtual void reconnect() = 0;

  // Writes again the frames that a closed endpoint or a broken connection had taken, and returns
  // whether more remain. It delivers nothing, so it runs none of the program's code. Call it a few
  // times a second while nothing polls the sockets.
  virtual bool resend() = 0;
};

// Uses shared memory within the node, and TCP or libfabric between nodes. The agent opens the
// links.
[[nodiscard]] std::unique_ptr<LinkManager> make_link_manager(board::AgentClient& agent_client);

}  // namespace tocsin::transport
