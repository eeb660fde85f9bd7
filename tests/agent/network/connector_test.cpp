#include "agent/network/connector.hpp"

#include <gtest/gtest.h>
#include <linux/filter.h>
#include <netinet/in.h>

#include "base/error.hpp"

namespace tocsin::agent {
namespace {

// How many attempts a connector makes in 200 ms, at a port that drops every packet.
int count_attempts(Duration congestion) {
  SocketAddress address{.length = sizeof(sockaddr_in)};
  reinterpret_cast<sockaddr_in&>(address.storage) = {.sin_family = AF_INET,
                                                     .sin_addr = {htonl(INADDR_LOOPBACK)}};
  const Descriptor listener(::socket(AF_INET, SOCK_STREAM, 0));
  sock_filter drop = BPF_STMT(BPF_RET | BPF_K, 0);
  const sock_fprog filter{1, &drop};
  checked(::setsockopt(listener.get(), SOL_SOCKET, SO_ATTACH_FILTER, &filter, sizeof filter),
          "filter");
  checked(::bind(listener.get(), address.get(), address.length), "bind");
  checked(::listen(listener.get(), 1), "listen");
  checked(::getsockname(listener.get(), address.get(), &address.length), "find the port");

  EventLoop loop;
  int attempts = 0;
  const Connector connector(
      loop, address, [](Descriptor) { ADD_FAILURE(); },
      [&] {
        ++attempts;
        return congestion;
      });
  Timer end(loop, [] {});
  end.start(200ms);
  while (end.running()) loop.run_once();
  return attempts;
}

TEST(Connector, RepeatsItsAttemptsSoonUnlessTheWayIsCongested) {
  EXPECT_GT(count_attempts(0s), 1);
  EXPECT_EQ(count_attempts(1h), 1);
}

}  // namespace
}  // namespace tocsin::agent
