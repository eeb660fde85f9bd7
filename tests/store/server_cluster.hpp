// Real checkpoint servers in one process, joined by socket pairs, with the test as their agents and
// ranks.
#pragma once

#include <poll.h>
#include <sys/socket.h>

#include <array>
#include <condition_variable>
#include <deque>
#include <filesystem>
#include <mutex>
#include <random>

#include "base/error.hpp"
#include "store/client.hpp"
#include "store/files.hpp"
#include "store/parity/column.hpp"
#include "store/server.hpp"

namespace tocsin::store {

class ServerCluster {
 public:
  static constexpr auto hang_limit = 120s;

  using RoomOf = std::function<RoomSettings(std::size_t index)>;

  // A % in `folder` stands for the node.
  ServerCluster(std::size_t count, const std::string& folder, const RoomOf& room_of = {}) {
    for (std::size_t index = 0; index < count; ++index) nodes_.emplace_back(*this, index);
    const std::lock_guard lock(mutex_);
    for (Node& node : nodes_) {
      auto [mine, theirs] = board::Channel::make_pair();
      node.rank.emplace(std::move(mine));
      node.server = start_server(node, node_at(node.index), count, {},
                                 room_of ? room_of(node.index) : RoomSettings{});
      node.server->adopt_process({.node = node_at(node.index)}, std::move(theirs));
      std::string own = folder;
      if (own.ends_with('%')) own.replace(own.size() - 1, 1, std::to_string(node.index));
      node.server->use_folder(own);
    }
  }
  ~ServerCluster() {
    for (std::size_t index = 0; index < nodes_.size(); ++index) crash(index);
  }

  [[nodiscard]] bool is_up(std::size_t index) const { return nodes_[index].server != nullptr; }
  [[nodiscard]] ServerInterface& server(std::size_t index) const { return *nodes_[index].server; }

  void crash(std::size_t index) {
    std::unique_ptr<ServerInterface>
        crashed;  // Destroyed after the lock is released, since its threads may need the lock.
    const std::lock_guard lock(mutex_);
    crashed = std::move(nodes_[index].server);
  }
  void evict(std::size_t index) {
    crash(index);
    for (Node& node : nodes_) {
      if (node.server) node.server->on_eviction(node_at(index));
    }
  }
  void reset_connections() {
    const std::lock_guard lock(mutex_);
    for (const Descriptor& socket : std::exchange(sockets_, {}))
      ::shutdown(socket.get(), SHUT_RDWR);
  }

  Reply ask(std::size_t index, Operation operation) {
    return nodes_[index].rank->call(std::move(operation), [](int socket) {
      pollfd readable{.fd = socket, .events = POLLIN};
      if (::poll(&readable, 1, hang_limit / 1ms) == 0) throw Error("the server does not answer");
    });
  }
  // They differ in every word from those of any other shard.
  static Bytes contents_of(const ShardKey& key, std::size_t size) {
    std::vector<std::uint64_t> words(size / 8 + 1);
    std::uint64_t word = std::mt19937_64(key.version.stamp << 24 | key.number)();
    for (std::uint64_t& each : words) each = word = word * 6364136223846793005 + 1;
    const ByteView bytes = std::as_bytes(std::span(words)).first(size);
    return {bytes.begin(), bytes.end()};
  }
  // Returns a descriptor that a real writer would have closed, with which to damage the shard.
  Descriptor keep(std::size_t index, const ShardKey& key, std::size_t size = 5000) {
    return keep(index, key, contents_of(key, size));
  }
  Descriptor keep(std::size_t index, const ShardKey& key, ByteView bytes, Bytes summary = {}) {
    const std::size_t size = bytes.size();
    auto [response, file] = ask(index, Reserve{size});
    if (!file) throw Error(response.failure_text);
    append(file.get(), bytes, "write a shard");
    ask(index, Publish{response.ticket, key, size, std::move(summary)});
    return std::move(file);
  }
  // Empty if the server has no such shard to give.
  std::optional<Bytes> fetch(std::size_t index, const ShardKey& key, bool recheck = false) {
    const auto [response, file] = ask(index, Fetch{key, recheck});
    Bytes bytes(response.size);
    if (!file || !read_at(file.get(), 0, bytes, "read a shard")) return std::nullopt;
    return bytes;
  }
  // Frames that carry a whole block. Each is counted by its sender and by its receiver.
  std::uint64_t take_blocks_on_wire() { return blocks_moved_.exchange(0) / 2; }
  Watermarks status(std::size_t index) { return ask(index, GetStatus{}).response.status; }
  VersionState await(std::size_t index, const Version& version, StorageLevel level) {
    return ask(index, Await{version, level}).response.status.state_of(version, level);
  }
  // It is called on a server's thread, which it holds up, before that event counts as logged.
  void before_logging(std::function<void(const std::string& state)> handler) {
    const std::lock_guard lock(mutex_);
    before_logging_ = std::move(handler);
  }
  [[nodiscard]] bool await_events(const std::string& state, std::size_t count) {
    std::unique_lock lock(mutex_);
    return logged_.wait_for(lock, hang_limit, [&] { return states_[state] >= count; });
  }

 private:
  struct Node final : AgentInterface {
    Node(ServerCluster& owner, std::size_t number) : all(owner), index(number) {}

    void dial_server(NodeId peer, ChannelId channel) override {
      const std::lock_guard lock(all.mutex_);
      ServerInterface* other = all.nodes_[index_of(peer)].server.get();
      if (!server || other == nullptr) return;
      std::array<int, 2> ends{};
      ::socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends.data());
      all.sockets_.emplace_back(::dup(ends[0]));
      server->adopt_connection(peer, channel, Descriptor(ends[0]), true);
      other->adopt_connection(node_at(index), channel, Descriptor(ends[1]), false);
    }
    void on_link_stalled(NodeId /*peer*/, Instant /*since*/) override {}
    void on_bytes_moved(std::uint64_t bytes) override { all.blocks_moved_ += bytes / block_size; }
    void print(std::string /*text*/) override {}
    void on_failure(const Error& error) override { throw error; }
    WaitRegistry& waits() override { return registry; }
    [[nodiscard]] Instant traffic_held_until() const override { return {}; }
    void log(LogEvent event) override {
      if (event.kind != "checkpoint") return;
      const auto& state = std::get<std::string>(event.details.at(1).value);
      std::unique_lock lock(all.mutex_);
      if (const auto handler = all.before_logging_) {
        lock.unlock();
        handler(state);
        lock.lock();
      }
      ++all.states_[state];
      all.logged_.notify_all();
    }

    ServerCluster& all;
    std::size_t index;
    WaitRegistry registry;
    std::optional<Client> rank;
    std::unique_ptr<ServerInterface> server;
  };

  std::atomic<std::uint64_t> blocks_moved_ = 0;
  std::mutex mutex_;
  std::condition_variable logged_;
  std::map<std::string, std::size_t> states_;
  std::function<void(const std::string&)> before_logging_;
  std::vector<Descriptor> sockets_;
  std::deque<Node> nodes_;
};

}  // namespace tocsin::store
