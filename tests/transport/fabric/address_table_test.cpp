#include <gtest/gtest.h>
#include <sys/resource.h>

#include <cstdlib>
#include <utility>
#include <vector>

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

// A card on which every operation takes an entry of one completion queue, until the test empties
// it.
class Card : public testing::Test {
 protected:
  static constexpr std::size_t transmits_max = 64;

  AddressTable::Address add_peer() {
    return table_.resolve(std::as_bytes(std::span(&++peer_count_, 1))).value();
  }

  // Sends as the endpoint does. Returns whether that was by an inject.
  bool send(AddressTable::Address peer, bool may_inject = true) {
    const auto operation = [&](fi_addr_t /*address*/) -> ssize_t {
      ++queued_;
      return 0;
    };
    if (may_inject && table_.may_inject()) return table_.inject(peer, operation) == 0;
    if (AddressTable::Transmit transmit; table_.post(peer, transmit, operation) == 0)
      posted_.push_back(transmit);
    return false;
  }

  void empty_queue() {
    for (const AddressTable::Transmit& transmit : std::exchange(posted_, {}))
      table_.on_completed(transmit);
    queued_ = 0;
  }

  fi_ops closing_{.close = [](fid*) { return 0; }};
  fi_ops_av calls_{
      .insert =
          [](fid_av*, const void*, std::size_t, fi_addr_t* index, std::uint64_t, void*) {
            *index = 0;
            return 1;
          },
      .remove = [](fid_av*, fi_addr_t*, std::size_t, std::uint64_t) { return 0; }};
  fid_av vector_{.fid = {.ops = &closing_}, .ops = &calls_};
  AddressTable table_{FabricPointer<fid_av>(&vector_), transmits_max};
  std::uint64_t peer_count_ = 0;
  std::size_t queued_ = 0;
  std::vector<AddressTable::Transmit> posted_;
};

TEST_F(Card, GetsNoMoreThanItsQueueHoldsFromAnyNumberOfPeers) {
  for (int peer = 0; peer < 38'400; ++peer) send(add_peer());
  EXPECT_EQ(queued_, 2 * transmits_max);
  // The injects to the first peers may still be on their way, so only the others' entries are free.
  empty_queue();
  for (int peer = 0; peer < 1000; ++peer) send(add_peer());
  EXPECT_EQ(queued_, transmits_max);
}

TEST_F(Card, TakesInjectsAgainOnceALaterSendToTheirPeerHasCompleted) {
  const AddressTable::Address idle = add_peer();
  const AddressTable::Address busy = add_peer();
  EXPECT_TRUE(send(idle));
  EXPECT_TRUE(table_.peers_to_flush().empty());
  while (table_.may_inject()) send(idle);
  EXPECT_FALSE(send(busy));
  empty_queue();
  ASSERT_EQ(table_.peers_to_flush(), std::vector{idle});
  send(idle, false);
  EXPECT_FALSE(table_.may_inject());
  empty_queue();
  EXPECT_TRUE(send(busy));
}

TEST_F(Card, TakesInjectsAgainOnceTheirPeerIsGone) {
  const AddressTable::Address peer = add_peer();
  while (table_.may_inject()) send(peer);
  table_.forget(peer);
  table_.remove_idle();
  EXPECT_TRUE(table_.may_inject());
}

}  // namespace
}  // namespace tocsin::transport
