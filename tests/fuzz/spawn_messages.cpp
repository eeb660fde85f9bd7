// A peer's requests to spawn, and its replies, on a host that runs two logical nodes. The event
// loop never runs, so processes are queued and never started.
#include <netinet/in.h>

#include "agent/job/spawner.hpp"
#include "input.hpp"

using namespace tocsin;
using namespace tocsin::agent;

namespace {

struct NoObserver final : Process::Observer {
  void on_request(Process&, board::AgentRequest, std::vector<Descriptor>) override {}
  void on_ended(Process&) override {}
  void on_exit_record(const ExitRecord&) override {}
};

Descriptor loopback_socket() {
  const sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  Descriptor socket(::socket(AF_INET, SOCK_STREAM, 0));
  checked(::bind(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address),
          "bind");
  return socket;
}

struct Agent {
  AgentSettings settings;
  protocol::Placement placement = protocol::Placement(shape_of(settings)).without({NodeId{2}});
  EventLoop loop;
  protocol::Node node{{.node_count = settings.nodes.size()}, settings.key, Instant{}};
  EventLog log{"", NodeId{}};
  WaitRegistry waits;
  AgentContext context{settings, loop, node, log, waits};
  ConnectionManager connections{context, loopback_socket(), {}};
  CheckpointServerHost server{context, connections, {}, {}};
  HostHealth health{context, server};
  Resources resources;
  Program program{context, nullptr};
  NoObserver observer;
  LocalProcesses processes{context, resources, program, placement, 0, observer, {}, {}, {}};
  Spawner spawner{context, processes, health, 0};
};

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  fuzz::Input input(data, size);
  Agent agent{{.key = {fuzz::secret.begin(), fuzz::secret.end()},
               .nodes = {{"a"}, {"b"}, {"c"}},
               .rank_count = 3,
               .protect = input.draw<bool>() ? std::optional(ProtectSettings{}) : std::nullopt,
               .command = {"/nonexistent", "argument"}}};
  for (int count = 0; count < 16 && !input.empty(); ++count) {
    input.draw<bool>() ? agent.spawner.on_spawn_request(input.draw<SpawnRequest>())
                       : agent.spawner.on_done(input.draw<SpawnReply>());
  }
  return 0;
}
