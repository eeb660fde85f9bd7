// Usage: fabric-peers RANKS PEERS
// Opens the endpoint of one rank in a job of RANKS, and sends PEERS other endpoints of this process
// all that it will take before any completion is read. Prints what that took, once all has arrived.
#include <fmt/format.h>

#include <cstdio>
#include <cstdlib>
#include <fstream>
#include <memory>
#include <string>
#include <tuple>
#include <vector>

#include "transport/fabric/endpoint.hpp"

namespace tocsin::transport {
namespace {

using SendResult = Datagrams::SendResult;

constexpr std::size_t message_size = 8;

struct Counter final : Datagrams::Handler {
  void on_datagram(ByteView datagram) override {
    received += datagram.size() == message_size ? 1 : 0;
  }
  void on_sent(Datagrams::SendId send_id, bool succeeded) override {
    completed += send_id.link;
    failed += succeeded ? 0 : 1;
  }
  void on_read(Rdma::ReadId /*read_id*/, bool /*succeeded*/) override {}

  std::size_t received = 0;
  std::size_t completed = 0;
  std::size_t failed = 0;
};

std::size_t resident_kib() {
  std::ifstream status("/proc/self/smaps_rollup");
  std::size_t size = 0;
  for (std::string word; status >> word && word != "Anonymous:";) continue;
  status >> size;
  return size;
}

struct Fan {
  Fan(std::size_t rank_count, std::size_t peer_count) {
    for (std::size_t index = 0; index <= peer_count; ++index)
      endpoints.push_back(
          std::make_unique<FabricEndpoint>(choose_provider("198.18.0.1", rank_count)));
    for (std::size_t index = 1; index <= peer_count; ++index) {
      peers.push_back(own().resolve(endpoints[index]->name()).value());
      while (send(peers.back(), false) == SendResult::refused) {
        own().poll(counter);
        endpoints[index]->poll(counter);
      }
    }
    drain();
  }

  FabricEndpoint& own() { return *endpoints.front(); }

  SendResult send(Datagrams::Address peer, bool may_inject) {
    const SendResult result = own().send(peer, Bytes(message_size), {}, {.link = 1}, may_inject);
    injected += result == SendResult::injected ? 1 : 0;
    posted += result == SendResult::posted ? 1 : 0;
    return result;
  }

  void poll() {
    for (const auto& endpoint : endpoints) endpoint->poll(counter);
  }

  void drain() {
    while (counter.failed == 0 &&
           (counter.completed < posted || counter.received < posted + injected))
      poll();
  }

  std::vector<std::unique_ptr<FabricEndpoint>> endpoints;
  std::vector<Datagrams::Address> peers;
  Counter counter;
  std::size_t injected = 0;
  std::size_t posted = 0;
};

void run(std::size_t rank_count, std::size_t peer_count) {
  Fan fan(rank_count, peer_count);
  const std::size_t before = fan.injected + fan.posted;
  for (int round = 0; round < 100; ++round) {
    for (const Datagrams::Address peer : fan.peers) fan.send(peer, true);
  }
  const std::size_t burst = fan.injected + fan.posted - before;
  fan.drain();
  const std::size_t resident = resident_kib();

  // All peers but the first go idle after injects. The first must get to inject again.
  for (std::size_t turn = 1; turn < 100 * peer_count; ++turn) {
    const Datagrams::Address peer = fan.peers[1 + turn % (peer_count - 1)];
    if (fan.send(peer, true) != SendResult::injected) break;
  }
  fan.drain();
  while (fan.send(fan.peers.front(), true) != SendResult::injected) {
    fan.own().on_tick();
    fan.drain();
  }
  fmt::print("burst={} failed={} resident_kib={}\n", burst, fan.counter.failed, resident);
  std::fflush(stdout);
  std::ignore =
      std::system("rdma resource show cq");  // The kernel's count of each queue's entries.
}

}  // namespace
}  // namespace tocsin::transport

int main(int /*count*/, char** arguments) {
  tocsin::transport::run(std::stoul(arguments[1]), std::stoul(arguments[2]));
}
