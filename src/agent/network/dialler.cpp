#include "agent/network/dialler.hpp"

#include <algorithm>

#include "agent/limits.hpp"
#include "base/error.hpp"

namespace tocsin::agent {
namespace {

constexpr std::size_t dials_per_node_max = 32;
// The accepting node may already have given its end to a process, so wait out a pause for its reply
// before dialling again.
constexpr Duration answer_timeout = 4s;
constexpr Duration backoff_first = 2ms;
constexpr Duration backoff_max = 250ms;
constexpr Duration check_interval = 1s;

// Whether a rank or the checkpoint server waits for this connection. Nothing waits for a sentinel
// connection, and a TCP test has its own timeout.
bool is_awaited(const ConnectionPurpose& purpose) {
  return std::holds_alternative<ProcessLink>(purpose) ||
         std::holds_alternative<CheckpointServerLink>(purpose);
}

}  // namespace

Dialler::Dialler(const AgentContext& context, const SocketAddress& own_address,
                 Handshake& handshake, Handlers handlers)
    : context_(context),
      own_address_(own_address),
      handshake_(handshake),
      dials_max_(std::min<std::size_t>(descriptor_limit() / 32, 512)),
      handlers_(std::move(handlers)),
      check_timer_(context.loop, [this] { check_destinations(); }) {}

Dialler::PendingDial::PendingDial(Dialler& owner, NodeId to, const ConnectionPurpose& purpose)
    : request{.to = to, .purpose = purpose},
      backoff(backoff_first),
      retry(owner.context_.loop, [&owner, this] {
        if (owner.is_wanted(request.to, request.purpose)) {
          owner.connect(*this);
        } else {
          owner.finish(*this);
        }
      }) {}

void Dialler::dial(NodeId node, const ConnectionPurpose& purpose) {
  Destination& destination = destinations_[node];
  if (!destination.has_awaited_dial()) destination.unanswered_since = Clock::now();
  if (std::holds_alternative<TcpTest>(purpose)) {
    // A test skips the queue, because a delay there would look like a network failure.
    connect(destination.active.emplace_back(*this, node, purpose));
  } else {
    destination.waiting.push_back(purpose);
  }
  if (!check_timer_.running()) check_timer_.start(check_interval);
  start_waiting();
}

void Dialler::forget(NodeId node) {
  if (destinations_.erase(node) > 0) start_waiting();
}

bool Dialler::is_wanted(NodeId node, const ConnectionPurpose& purpose) const {
  return handlers_.admit(node, purpose) != ConnectReply::gone;
}

void Dialler::start_waiting() {
  std::size_t active_count = 0;
  for (const auto& [node, destination] : destinations_) active_count += destination.active.size();
  for (auto& [node, destination] : destinations_) {
    auto& active = destination.active;
    // Each node may have one dial beyond the limit, so that silent nodes cannot starve the others.
    while (!destination.waiting.empty() && active.size() < dials_per_node_max &&
           (std::ranges::none_of(active, is_awaited, &PendingDial::purpose) ||
            active_count < dials_max_)) {
      const ConnectionPurpose purpose = destination.waiting.front();
      destination.waiting.pop_front();
      if (!is_wanted(node, purpose)) continue;
      ++active_count;
      connect(active.emplace_back(*this, node, purpose));
    }
  }
  std::erase_if(destinations_, [](const auto& entry) { return entry.second.active.empty(); });
}

void Dialler::connect(PendingDial& dial) {
  if (dial.socket) abandon(dial.socket.release());
  dial.connector.reset();
  if (handlers_.admit(dial.request.to, dial.request.purpose) == ConnectReply::later) {
    // The delay is local, so it must not count against the other node.
    destinations_.at(dial.request.to).unanswered_since = Clock::now();
    return retry_soon(dial);
  }
  dial.reader = {};
  await_answer(dial);
  const bool is_own_host = dial.request.to == context_.settings.self;
  dial.connector.emplace(
      context_.loop,
      is_own_host ? own_address_ : context_.settings.nodes[index_of(dial.request.to)].address,
      [this, &dial](Descriptor socket) { send_request(dial, std::move(socket)); },
      [this, &dial] { return context_.node.congestion(dial.request.to); });
}

void Dialler::await_answer(PendingDial& dial) const {
  dial.retry.start(answer_timeout + 2 * context_.node.congestion(dial.request.to));
}

void Dialler::send_request(PendingDial& dial, Descriptor socket) {
  dial.request = handshake_.next_request(dial.request.to, dial.request.purpose);
  if (!socket || !write_frame(socket.get(), handshake_.seal(dial.request))) return retry_soon(dial);
  await_answer(dial);
  dial.socket = IoWatcher(context_.loop, std::move(socket), EPOLLIN,
                          [this, &dial](std::uint32_t) { read_reply(dial); });
}

void Dialler::read_reply(PendingDial& dial) {
  const HandshakeReader::Progress progress = dial.reader.read(dial.socket.get());
  if (progress == HandshakeReader::Progress::incomplete) return;
  Descriptor socket = dial.socket.release();
  const std::optional<ConnectReply> answer =
      progress == HandshakeReader::Progress::complete
          ? handshake_.open_reply(dial.request, dial.reader.frame())
          : std::nullopt;
  if (answer) destinations_.at(dial.request.to).unanswered_since = Clock::now();
  if (!answer || *answer == ConnectReply::later) return retry_soon(dial);
  const ConnectRequest request = dial.request;
  if (*answer == ConnectReply::gone || !is_wanted(request.to, request.purpose)) return finish(dial);
  if (!write_frame(socket.get(), handshake_.seal_confirmation(request))) return retry_soon(dial);
  finish(dial);
  handlers_.on_connected(request, std::move(socket));
}

void Dialler::retry_soon(PendingDial& dial) {
  dial.retry.start(dial.backoff);
  dial.backoff = std::min(dial.backoff * 2, backoff_max);
}

void Dialler::finish(PendingDial& dial) {
  auto& active = destinations_.at(dial.request.to).active;
  active.remove_if([&](const PendingDial& each) { return &each == &dial; });
  start_waiting();
}

bool Dialler::Destination::has_awaited_dial() const {
  return std::ranges::any_of(waiting, is_awaited) ||
         std::ranges::any_of(active, is_awaited, &PendingDial::purpose);
}

// Reports each node that has answered no dial for a second. It may only be paused.
void Dialler::check_destinations() {
  const Instant now = Clock::now();
  for (auto& [node, destination] : destinations_) {
    if (node == context_.settings.self) {
      check_own_host(now, destination);
    } else if (now - destination.unanswered_since >= check_interval &&
               destination.has_awaited_dial()) {
      context_.node.report_stalled_link(now, node, destination.unanswered_since);
    }
  }
  if (!destinations_.empty()) check_timer_.start(check_interval);
}

// No other node can see this fault, so none would evict this one for it.
void Dialler::check_own_host(Instant now, Destination& own) {
  const Duration silence = now - own.unanswered_since;
  if (silence < check_interval) return own.wait.reset();
  if (!own.wait) {
    own.wait =
        context_.waits.add(WaitKind::link, "a connection to its own port", own.unanswered_since);
  }
  if (silence < context_.settings.outage_timeout) return;
  destinations_.erase(context_.settings.self);
  throw Error("it could not connect to its own port within --outage-timeout");
}

}  // namespace tocsin::agent
