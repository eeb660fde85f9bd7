#include "agent/network/tcp_tester.hpp"

#include <sys/epoll.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <cerrno>

#include "agent/network/connector.hpp"
#include "base/send_progress.hpp"
#include "base/socket_option.hpp"
#include "protocol/paths/thresholds.hpp"

namespace tocsin::agent {
namespace {

// More than a jumbo frame holds.
constexpr std::size_t block_size = 10'000;

// Noise, so that a stuck bit or a misplaced word changes it.
constexpr auto known_block = [] {
  std::array<std::byte, block_size> block{};
  for (std::uint64_t index = 0; index < block_size; ++index) {
    block[index] = static_cast<std::byte>(index * index * 0x9e3779b97f4a7c15 >> 56);
  }
  return block;
}();

// A block that was sent at once would overflow a short queue, and so cause the loss that the test
// measures. The kernel's pacing spares a connection's first ten segments.
constexpr Duration segment_interval = 10ms;

// The segment gets a buffer of its own and a PSH flag. Offloading could otherwise merge it with
// others that wait into one packet, and one loss would count as several.
ssize_t send_segment(int socket, ByteView bytes) {
  const std::size_t segment_size = std::max<std::size_t>(tcp_info_of(socket).tcpi_snd_mss, 512);
  return ::send(socket, bytes.data(), std::min(segment_size, bytes.size()), MSG_NOSIGNAL | MSG_EOR);
}

}  // namespace

TcpTester::Exchange::Exchange(TcpTester& owner, NodeId peer, bool caller)
    : node(peer),
      is_caller(caller),
      pace_timer(owner.context_.loop, [this] { socket.set_events(EPOLLOUT); }),
      count_timer(owner.context_.loop, [&owner, this] { owner.count_segments(*this); }),
      timeout(owner.context_.loop, [&owner, this] { owner.finish(*this); }) {
  timeout.start(protocol::thresholds::tcp_test_timeout);
  if (caller) count_timer.start(protocol::thresholds::segment_count_delay);
}

void TcpTester::test(NodeId node) {
  if (dialling_.insert(node).second) connections_.dial(node, TcpTest{});
}

void TcpTester::adopt(NodeId node, Descriptor socket, bool dialled_here) {
  if (dialled_here) dialling_.erase(node);
  Exchange& exchange = exchanges_.emplace_back(*this, node, dialled_here);
  if (dialled_here) exchange.in_handshake = segment_totals_of(socket.get());
  exchange.socket = IoWatcher(context_.loop, std::move(socket), dialled_here ? EPOLLOUT : EPOLLIN,
                              [this, &exchange](std::uint32_t) { advance(exchange); });
}

void TcpTester::advance(Exchange& exchange) {
  const auto must_send = [&] {
    return exchange.sent < block_size && (exchange.is_caller || exchange.received >= block_size);
  };
  const int socket = exchange.socket.get();
  const bool is_sending = must_send();
  std::array<std::byte, block_size> block{};
  const ByteView unsent = ByteView(exchange.is_intact ? known_block : block).subspan(exchange.sent);
  const ByteView expected = ByteView(known_block).subspan(exchange.received % block_size);
  const ssize_t count =
      is_sending ? send_segment(socket, unsent) : ::recv(socket, block.data(), expected.size(), 0);
  if (count < 0 && errno == EAGAIN) return;
  // This is also the normal end on the accepting side: the caller resets once it has its block.
  if (count <= 0) return finish(exchange);
  (is_sending ? exchange.sent : exchange.received) += static_cast<std::size_t>(count);
  if (!is_sending && !std::equal(block.begin(), block.begin() + count, expected.begin())) {
    exchange.is_intact = false;
  }

  if (exchange.is_caller && exchange.received >= block_size) {
    context_.node.on_tcp_test_ended(Clock::now(), exchange.node, exchange.is_intact);
    if (!exchange.count_timer.running()) return finish(exchange);
    exchange.lingering = exchange.socket.release();
    if (segment_totals_of(socket).resent == exchange.in_handshake.resent) count_segments(exchange);
    return;
  }
  if (is_sending && must_send()) {
    exchange.socket.set_events(0);
    return exchange.pace_timer.start(segment_interval);
  }
  exchange.socket.set_events(must_send() ? EPOLLOUT : EPOLLIN);
}

// A segment that is still on its way has not been sent again, and one that was sent again without
// need has been delivered twice.
void TcpTester::count_segments(Exchange& exchange) {
  const SegmentTotals now =
      segment_totals_of(exchange.lingering ? exchange.lingering.get() : exchange.socket.get());
  const SegmentTotals& before = exchange.in_handshake;
  if (now.sent > before.sent) {
    const std::uint32_t sent = now.sent - before.sent;
    const std::uint32_t delivered = std::min(sent, now.delivered - before.delivered);
    context_.node.on_segments_counted(Clock::now(), exchange.node,
                                      {Clock::now() - exchange.began, sent,
                                       std::min(sent - delivered, now.resent - before.resent)});
  }
  if (exchange.lingering) finish(exchange);
}

void TcpTester::finish(Exchange& exchange) {
  abandon(exchange.lingering ? std::move(exchange.lingering) : exchange.socket.release());
  exchanges_.remove_if([&](const Exchange& each) { return &each == &exchange; });
}

}  // namespace tocsin::agent
