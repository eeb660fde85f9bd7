// A real StatusServer with its thread, and a client that replays an overheard hello. Only a query
// that is sealed for this session is answered, however the stream is split.
#include <poll.h>

#include "agent/status/server.hpp"
#include "input.hpp"
#include "sockets.hpp"

using namespace tocsin;
using namespace tocsin::agent;
using status::Nonce;
using status::StatusAuthenticator;

namespace {

constexpr std::size_t length_size = 4;

struct Agent {
  AgentSettings settings{.key = {fuzz::secret.begin(), fuzz::secret.end()}, .nodes = {{"alone"}}};
  EventLoop loop;
  protocol::Node node{{}, settings.key, Instant{}};
  EventLog log{"", NodeId{}};
  WaitRegistry waits;
  AgentContext context{settings, loop, node, log, waits};
  status::StatusServer server{context, [] { return status::NodeSnapshot{}; },
                              [](const status::Command&) { return status::CommandResult{}; }};
};

// Empty if the server closes first. If it neither sends nor closes, the fuzzer's time limit fails.
std::optional<Bytes> receive(int socket) {
  pollfd readable{.fd = socket, .events = POLLIN};
  while (::poll(&readable, 1, -1) < 0) {
  }
  Bytes message(4096);
  const ssize_t size = ::recv(socket, message.data(), message.size(), 0);
  if (size <= 0) return std::nullopt;
  return Bytes(message.begin() + length_size, message.begin() + size);
}

Bytes behind_its_length(Bytes message) {
  const auto length = static_cast<std::uint32_t>(message.size());
  const ByteView front = std::as_bytes(std::span(&length, 1));
  message.insert(message.begin(), front.begin(), front.end());
  return message;
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  static Agent agent;
  const StatusAuthenticator authenticator(status::status_key(fuzz::secret));
  fuzz::Input input(data, size);
  fuzz::RemoteEnd caller;

  agent.server.on_unknown_frame(input.draw<Bytes>(), caller.connect());
  TOCSIN_ASSERT(!receive(caller.socket()));

  StatusAuthenticator::Session session{.hello = input.draw<Nonce>()};
  agent.server.on_unknown_frame(authenticator.seal_hello(session.hello), caller.connect());
  agent.server.catch_up();
  const Bytes challenge = receive(caller.socket()).value();
  const bool is_replay = input.draw<bool>();
  if (!is_replay) session.challenge = wire::decode<Nonce>(challenge).value();

  const Bytes query = behind_its_length(
      authenticator.seal(StatusAuthenticator::Step::query, session, input.take(input.below(4))));
  Bytes stream = query;
  for (std::size_t changes = input.below(3); changes > 0; --changes) {
    stream[input.below(stream.size())] = input.draw<std::byte>();
  }
  const std::size_t cut = input.below(stream.size());
  caller.write(ByteView(stream).first(cut));
  caller.write(ByteView(stream).subspan(cut));

  if (is_replay || stream != query) {
    caller.write(input.take_rest());
    ::shutdown(caller.socket(), SHUT_WR);
    TOCSIN_ASSERT(!receive(caller.socket()));
    return 0;
  }
  // A query for stacks takes several rounds of the agent's loop.
  for (pollfd answered{.fd = caller.socket(), .events = POLLIN}; ::poll(&answered, 1, 0) <= 0;) {
    agent.loop.post([] {});  // So that the round does not wait.
    agent.loop.run_once();
    agent.server.catch_up();
  }
  const Bytes reply = receive(caller.socket()).value();
  TOCSIN_ASSERT(wire::decode<status::StatusReply>(
      authenticator.open(StatusAuthenticator::Step::reply, session, reply).value()));
  return 0;
}
