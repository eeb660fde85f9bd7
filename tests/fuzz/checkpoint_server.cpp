// Sends arbitrary messages, in well-formed frames, to a real checkpoint server with its threads and
// a folder. The fuzzer's own time limit detects a hang.
#include "store/server.hpp"

#include <poll.h>

#include <filesystem>

#include "input.hpp"
#include "sockets.hpp"
#include "store/client.hpp"
#include "store/streams/frames.hpp"
#include "store/streams/messages.hpp"

using namespace tocsin;
using namespace tocsin::store;

namespace {

struct IdleAgent final : AgentInterface {
  void dial_server(NodeId /*node*/, ChannelId /*channel*/) override {}
  void on_link_stalled(NodeId /*node*/, Instant /*since*/) override {}
  [[nodiscard]] Instant traffic_held_until() const override { return {}; }
  void log(LogEvent /*event*/) override {}
  void print(std::string /*text*/) override {}
  void on_failure(const Error& error) override { throw error; }
  WaitRegistry& waits() override { return registry; }

  WaitRegistry registry;
};

// A keeper that hangs is found by the fuzzer's own time limit.
void await_input(int socket) {
  pollfd readable{.fd = socket, .events = POLLIN};
  while (::poll(&readable, 1, -1) < 0) {
  }
}

// A valid version of millions of shards is work for minutes, which the fuzzer would take for a
// hang.
void shrink_versions(Watermarks& watermarks) {
  for (DecisionId* id : {&watermarks.encoding.id, &watermarks.committed.id, &watermarks.adoption.id,
                         &watermarks.adoption.source.layout.id}) {
    id->version.shard_count %= 256;
  }
}

Bytes draw_frame(fuzz::Input& input, std::uint64_t number) {
  auto message = input.draw<PeerMessage>();
  if (auto* watermarks = std::get_if<Watermarks>(&message)) shrink_versions(*watermarks);
  if (auto* report = std::get_if<Report>(&message)) {
    shrink_versions(report->watermarks);
    report->progress.loaded_layout.layout.id.version.shard_count %= 256;
    for (Holding& holding : report->progress.held) holding.version.shard_count %= 256;
  }
  const auto payload = input.draw<Bytes>();
  Bytes frame = encode_frame(number, wire::encode(message), payload);
  frame.insert(frame.end(), payload.begin(), payload.end());
  return frame;
}

void try_server(fuzz::Input input, const std::string& folder) {
  IdleAgent agent;
  const NodeId self = node_at(input.below(2));
  const NodeId peer = node_at(1 - index_of(self));
  const std::unique_ptr<ServerInterface> server = start_server(
      agent, self, 2 + input.below(3), {}, {.memory_max = 1 << 20, .spill_folder = ""});
  auto [ours, theirs] = board::Channel::make_pair();
  Client rank(std::move(ours));
  server->adopt_process({self}, std::move(theirs));
  // A rank's folder takes precedence over any that a peer names, so the fuzzer writes nowhere else.
  rank.call(UseFolder{folder, folder});
  rank.call(Publish{rank.call(Reserve{100}).response.ticket, {{1, 0, 1}, 0}, 100});

  fuzz::RemoteEnd far_end;
  server->adopt_connection(peer, server_channel, far_end.connect(), false);
  for (std::uint64_t number = 0; !input.empty(); ++number) {
    far_end.write(draw_frame(input, number));
    Acknowledgement acknowledgement;
    await_input(far_end.socket());
    TOCSIN_ASSERT(::recv(far_end.socket(), &acknowledgement, sizeof acknowledgement, 0) ==
                  ssize_t{sizeof acknowledgement});
    TOCSIN_ASSERT(acknowledgement.frame_count == number + 1);
    if (input.below(16) == 15) server->on_eviction(NodeId{2});
  }
  rank.call(List{self});
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  std::string folder = "/dev/shm/tocsin-fuzz-XXXXXX";  // Where a sync costs nothing.
  TOCSIN_ASSERT(::mkdtemp(folder.data()) != nullptr);
  try_server({data, size}, folder);
  std::filesystem::remove_all(folder);
  return 0;
}
