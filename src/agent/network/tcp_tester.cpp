#include "agent/network/tcp_tester.hpp"

#include <sys/epoll.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <cerrno>

#include "agent/network/connector.hpp"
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

}  // namespace

TcpTester::Exchange::Exchange(TcpTester& owner, NodeId peer, bool caller)
    : node(peer),
      is_caller(caller),
      timeout(owner.context_.loop, [&owner, this] { owner.finish(*this); }) {
  timeout.start(protocol::thresholds::tcp_test_timeout);
}

void TcpTester::test(NodeId node) {
  if (dialling_.insert(node).second) connections_.dial(node, TcpTest{});
}

void TcpTester::adopt(NodeId node, Descriptor socket, bool dialled_here) {
  if (dialled_here) dialling_.erase(node);
  Exchange& exchange = exchanges_.emplace_back(*this, node, dialled_here);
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
  const ssize_t count = is_sending ? ::send(socket, unsent.data(), unsent.size(), MSG_NOSIGNAL)
                                   : ::recv(socket, block.data(), expected.size(), 0);
  if (count < 0 && errno == EAGAIN) return;
  // This is also the normal end on the accepting side: the caller resets once it has its block.
  if (count <= 0) return finish(exchange);
  (is_sending ? exchange.sent : exchange.received) += static_cast<std::size_t>(count);
  if (!is_sending && !std::equal(block.begin(), block.begin() + count, expected.begin())) {
    exchange.is_intact = false;
  }

  if (exchange.is_caller && exchange.received >= block_size) {
    context_.node.on_tcp_test_ended(Clock::now(), exchange.node, exchange.is_intact);
    return finish(exchange);
  }
  exchange.socket.set_events(must_send() ? EPOLLOUT : EPOLLIN);
}

void TcpTester::finish(Exchange& exchange) {
  abandon(exchange.socket.release());
  exchanges_.remove_if([&](const Exchange& each) { return &each == &exchange; });
}

}  // namespace tocsin::agent
