#include "agent/network/listener.hpp"

#include <fcntl.h>
#include <netinet/in.h>
#include <netinet/tcp.h>

#include <cerrno>

#include "agent/network/connector.hpp"
#include "base/error.hpp"
#include "base/socket_option.hpp"

namespace tocsin::agent {
namespace {

constexpr std::size_t strangers_max = 128;
constexpr Duration stranger_timeout = 5s;
constexpr int accepts_per_turn = 32;
constexpr int backlog = 1 << 16;  // The kernel lowers it to what it allows.

}  // namespace

Listener::Listener(EventLoop& loop, Descriptor socket, Handshake& handshake, Handlers handlers)
    : loop_(loop),
      handshake_(handshake),
      handlers_(std::move(handlers)),
      expiry_(loop, [this] { expire(); }),
      resume_(loop, [this] { socket_.set_events(EPOLLIN); }) {
  set_option(socket.get(), IPPROTO_TCP, TCP_NODELAY, 1);
  // The kernel keeps a connection to itself until that has something to say. So a call is read in
  // the turn that accepts it, where no crowd of idlers can push it out, and probes wake nobody.
  set_option(socket.get(), IPPROTO_TCP, TCP_DEFER_ACCEPT, stranger_timeout / 1s);
  checked(::fcntl(socket.get(), F_SETFL, O_NONBLOCK), "listen for other nodes");
  checked(::listen(socket.get(), backlog), "listen for other nodes");
  socket_ = Watch(loop, std::move(socket), EPOLLIN, [this](std::uint32_t) { accept_some(); });
}

void Listener::accept_some() {
  for (int i = 0; i < accepts_per_turn; ++i) {
    Descriptor socket(::accept4(socket_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
    if (!socket) {
      if (errno == EAGAIN || errno == ECONNABORTED) return;
      // Out of descriptors or memory. The port stays readable, so look away rather than spin.
      socket_.set_events(0);
      resume_.start(10ms);
      return;
    }

    FrameReader reader;
    const FrameReader::Progress progress = reader.read(socket.get());
    if (progress == FrameReader::Progress::complete) {
      answer(reader.frame(), std::move(socket));
    } else if (progress == FrameReader::Progress::incomplete) {
      if (strangers_.size() == strangers_max) {
        abandon(strangers_.front().socket.release());
        strangers_.pop_front();
      }
      const auto stranger = strangers_.insert(
          strangers_.end(), {.reader = reader, .deadline = Clock::now() + stranger_timeout});
      stranger->socket = Watch(loop_, std::move(socket), EPOLLIN,
                               [this, stranger](std::uint32_t) { read_from(stranger); });
      expiry_.start(strangers_.front().deadline);
    }
  }
}

void Listener::read_from(std::list<Stranger>::iterator stranger) {
  const FrameReader::Progress progress = stranger->reader.read(stranger->socket.get());
  if (progress == FrameReader::Progress::incomplete) return;
  if (progress == FrameReader::Progress::complete) {
    answer(stranger->reader.frame(), stranger->socket.release());
  }
  strangers_.erase(stranger);
}

void Listener::answer(ByteView frame, Descriptor socket) {
  const std::optional<Call> call = handshake_.open_call(frame);
  if (!call) return handlers_.on_stranger(frame, std::move(socket));
  const std::optional<Answer> answer = handlers_.judge(*call);
  if (!answer) {
    abandon(std::move(socket));
  } else if (write_frame(socket.get(), handshake_.seal(*call, *answer)) &&
             *answer == Answer::accepted) {
    handlers_.on_accepted(*call, std::move(socket));
  }
}

void Listener::expire() {
  const Instant now = Clock::now();
  while (!strangers_.empty() && strangers_.front().deadline <= now) {
    abandon(strangers_.front().socket.release());
    strangers_.pop_front();
  }
  if (!strangers_.empty()) expiry_.start(strangers_.front().deadline);
}

}  // namespace tocsin::agent
