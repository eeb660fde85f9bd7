#pragma once

#include <functional>
#include <map>
#include <memory>
#include <mutex>

#include "base/event_loop.hpp"
#include "store/parity/chains.hpp"
#include "store/parity/gatherer.hpp"

namespace tocsin::store {

// The threads that move, code and hash a server's bytes, so that its own thread only runs the
// protocol. Worker n serves channel n: it has its own connections, to worker n of the other nodes,
// so a block stays in one core's cache from a socket to the arithmetic and on to the next socket.
// Each thread starts when it is first needed, by this node or by another.
class Workers {
 public:
  static constexpr std::size_t count_max = 64;

  // What a worker uses of its server.
  struct Server {
    NodeId self;
    EventLoop& loop;
    AgentInterface& agent;
    const View& view;
    const Holdings& holdings;
    Chains& chains;
    Gatherer::Keeper keep_p;
  };

  // How many workers a node with that many cores spreads its own tasks over.
  [[nodiscard]] static std::size_t count_for(std::size_t core_count);

  Workers(Server server, std::size_t count);
  ~Workers();

  // May be called on any thread. All other calls are for the server's.
  void send(ChannelId channel, NodeId to, PeerMessage message);
  // Runs `job` on a worker, outside the gate, and then `done` on the server's thread.
  void run(std::function<void()> job, std::function<void()> done);
  // The same for each block of `size` bytes. Each worker gets runs of whole huge pages, in order.
  using BlockJob = std::function<void(std::uint64_t offset, std::size_t size)>;
  void run_on_blocks(std::uint64_t size, const BlockJob& job, std::function<void()> done);
  // Calls `done` once every worker has got through what it has been given so far.
  void after_all(std::function<void()> done);

  void adopt_connection(ChannelId channel, NodeId peer, Descriptor socket, bool dialled);
  void on_eviction(NodeId node);
  // As Peers::withdraw_obsolete.
  void withdraw_obsolete(const Watermarks& watermarks);

 private:
  struct Worker;
  using Task = std::function<void(Worker& worker)>;

  void post(ChannelId channel, Task task);
  // Returns the number of workers.
  std::size_t post_to_all(const Task& task);

  Server server_;
  std::size_t count_;
  std::size_t jobs_given_ = 0;
  Watermarks obsolete_by_;  // Only what Watermarks::is_obsolete reads.

  std::mutex mutex_;
  std::map<ChannelId, std::unique_ptr<Worker>> workers_;
  bool is_stopping_ = false;
};

}  // namespace tocsin::store
