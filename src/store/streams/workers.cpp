#include "store/streams/workers.hpp"

#include <algorithm>
#include <system_error>

#include "base/event_loop_thread.hpp"
#include "base/shard_memory.hpp"
#include "store/parity/relay.hpp"
#include "store/streams/peers.hpp"

namespace tocsin::store {

struct Workers::Worker {
  Worker(const Server& server, ChannelId channel)
      : gate(server.holdings.gate()),
        peers(server.self, channel, server.view, loop, server.agent, blocks,
              [this](NodeId from, PeerMessage message, Bytes payload) {
                const auto inside = gate.enter();
                relay.on_message(from, std::move(message), std::move(payload));
              }),
        relay(server.self, server.holdings, server.chains, blocks,
              std::bind_front(&Peers::send, &peers), server.keep_p),
        thread(loop, "parity",
               {.on_error = std::bind_front(&AgentInterface::on_failure, &server.agent)}) {}

  const WorkerGate& gate;
  EventLoop loop;
  BlockPool blocks;
  Peers peers;  // It reads the view when it is given a message or a connection.
  Relay relay;
  EventLoopThread thread;
};

std::size_t Workers::count_for(std::size_t core_count) {
  // A worker may be connected to every other node of its group, and all together get half as many
  // connections as the server's channel.
  const std::size_t affordable = Peers::connections_max() / 2 / (2 * group_size_min);
  return std::clamp<std::size_t>(std::min(core_count, affordable), 1, count_max);
}

Workers::Workers(Server server, std::size_t count) : server_(std::move(server)), count_(count) {}

Workers::~Workers() {
  std::unique_lock lock(mutex_);
  is_stopping_ = true;
  lock.unlock();
  workers_.clear();
}

void Workers::post(ChannelId channel, Task task) {
  const std::lock_guard lock(mutex_);
  if (is_stopping_) return;
  try {
    if (!workers_.contains(channel))
      workers_.emplace(channel, std::make_unique<Worker>(server_, channel));
  } catch (const std::system_error& error) {
    throw Error("cannot start a thread for checkpoints: " + error.code().message() +
                "\n  See `ulimit -u` and `ulimit -v`.");
  }
  Worker& worker = *workers_.at(channel);
  worker.loop.post([&worker, task = std::move(task)] { task(worker); });
}

std::size_t Workers::post_to_all(const Task& task) {
  const std::lock_guard lock(mutex_);
  for (const auto& entry : workers_) {
    Worker& worker = *entry.second;
    worker.loop.post([&worker, task] { task(worker); });
  }
  return workers_.size();
}

void Workers::send(ChannelId channel, NodeId to, PeerMessage message) {
  post(channel, [to, message = std::move(message)](Worker& worker) mutable {
    const auto inside = worker.gate.enter();
    worker.peers.send(to, std::move(message), {});
  });
}

void Workers::run(std::function<void()> job, std::function<void()> done) {
  post(1 + jobs_given_++ % count_,
       [this, job = std::move(job), done = std::move(done)](Worker&) mutable {
         std::exchange(job, nullptr)();  // The job lets go of its buffers before `done` runs.
         server_.loop.post(std::move(done));
       });
}

void Workers::run_on_blocks(std::uint64_t size, const BlockJob& job, std::function<void()> done) {
  constexpr std::uint64_t share = 4 * huge_page_size;
  const auto left = std::make_shared<std::size_t>(size / share + 1);
  const auto count_down = [left, done = std::move(done)] {
    if (--*left == 0) done();
  };
  for (std::uint64_t begin = 0; begin <= size; begin += share) {
    const auto run_share = [job, begin, end = std::min(begin + share, size)] {
      for (std::uint64_t offset = begin; offset < end; offset += block_size)
        job(offset, std::min(block_size, end - offset));
    };
    run(run_share, count_down);
  }
}

void Workers::after_all(std::function<void()> done) {
  const auto left = std::make_shared<std::size_t>(1);
  const auto count_down = [left, done = std::move(done)] {
    if (--*left == 0) done();
  };
  *left += post_to_all([this, count_down](Worker&) { server_.loop.post(count_down); });
  count_down();
}

void Workers::adopt_connection(ChannelId channel, NodeId peer, Descriptor socket, bool dialled) {
  if (channel > count_max) return;
  post(channel, [=, held = std::make_shared<Descriptor>(std::move(socket))](Worker& worker) {
    const auto inside = worker.gate.enter();
    worker.peers.adopt_connection(peer, std::move(*held), dialled);
  });
}

void Workers::on_eviction(NodeId node) {
  post_to_all([node](Worker& worker) { worker.peers.on_eviction(node); });
}

void Workers::withdraw_obsolete(const Watermarks& watermarks) {
  const Watermarks brief{.encoding = {watermarks.encoding.id},
                         .committed = {watermarks.committed.id},
                         .in_memory = watermarks.in_memory};
  if (std::exchange(obsolete_by_, brief) == brief) return;
  post_to_all([shared = std::make_shared<const Watermarks>(brief)](Worker& worker) {
    worker.peers.withdraw_obsolete(*shared);
    worker.relay.drop_obsolete(*shared);
  });
}

}  // namespace tocsin::store
