#include <gtest/gtest.h>
#include <sys/resource.h>

#include <cstdlib>

#include "transport/fabric/endpoint.hpp"

namespace tocsin::transport {
namespace {

struct Ignoring final : Datagrams::Handler {
  void on_datagram(ByteView /*datagram*/) override {}
  void on_sent(Datagrams::SendId /*send_id*/, bool /*succeeded*/) override {}
  void on_read(Rdma::ReadId /*read_id*/, bool /*succeeded*/) override {}
};

[[noreturn]] void forget_peer_after_failed_reconnection() {
  ::setenv("FI_PROVIDER", "tcp", 1);
  FabricEndpoint own(choose_provider("127.0.0.1", 2));
  FabricEndpoint other(choose_provider("127.0.0.1", 2));
  const Datagrams::Address peer = own.resolve(other.name()).value();
  Ignoring handler;
  const auto is_accepted = [&] {
    own.poll(handler);
    other.poll(handler);
    return own.send(peer, Bytes(8), {}, {}, false) != Datagrams::SendResult::refused;
  };
  while (!is_accepted()) continue;
  other.shut_down();
  while (is_accepted()) continue;
  // Without a socket, the next connection fails at once.
  const rlimit few{256, 256};
  ::setrlimit(RLIMIT_NOFILE, &few);
  for (int tries = 0; tries < 200; ++tries, ::usleep(1000)) {
    own.poll(handler);
    while (::dup(STDERR_FILENO) >= 0) continue;
    is_accepted();
  }
  own.forget(peer);
  own.on_tick();
  ::_exit(0);
}

TEST(AddressTable, APeerIsForgottenSafelyAfterItsSecondConnectionHasFailed) {
#ifdef __SANITIZE_ADDRESS__
  GTEST_SKIP() << "the sanitizers need descriptors of their own";
#endif
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT(forget_peer_after_failed_reconnection(), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace tocsin::transport
