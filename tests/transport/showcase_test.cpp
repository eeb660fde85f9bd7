#include "transport/shared_memory/showcase.hpp"

#include <gtest/gtest.h>

#include <thread>

#include "base/wire.hpp"

namespace tocsin::transport {
namespace {

constexpr std::size_t size = 1 << 20;

class ShowcaseTest : public testing::Test {
 protected:
  void SetUp() override {
    Showcase trial{};
    ASSERT_TRUE(trial.show(0, shown_.data()));
    if (!trial.fetch(0, 0, landed_)) GTEST_SKIP() << "this system forbids process_vm_readv";
  }
  bool show(std::uint32_t number) { return showcase_.show(number, shown_.data()); }
  bool fetch(std::uint32_t number) { return showcase_.fetch(number, 0, landed_); }
  void withdraw(std::uint32_t number) {
    showcase_.withdraw(number, [] { return false; });
  }

  Showcase showcase_{};
  Bytes shown_ = Bytes(size, std::byte{1});
  Bytes landed_ = Bytes(size);
};

TEST_F(ShowcaseTest, AnotherProcessWithTheOwnersPidIsNotBelieved) {
  Owner impostor = Owner::this_process();
  ++impostor.token;
  ASSERT_TRUE(showcase_.show(0, shown_.data(), impostor));
  EXPECT_FALSE(fetch(0));
}

TEST_F(ShowcaseTest, UnreadableMemoryIsRefusedAndHoldsUpNoWithdrawal) {
  ASSERT_TRUE(showcase_.show(0, nullptr));
  EXPECT_FALSE(fetch(0));
  withdraw(0);
  EXPECT_FALSE(show(1));
}

TEST_F(ShowcaseTest, AWithdrawnBufferIsNotConfusedWithTheNextInItsPlace) {
  std::uint32_t next = 0;
  while (show(next)) ++next;
  withdraw(0);
  ASSERT_TRUE(show(next));
  EXPECT_FALSE(fetch(0));
  EXPECT_TRUE(fetch(next));
}

TEST_F(ShowcaseTest, NothingIsReadOnceAWithdrawalHasReturned) {
  for (std::uint32_t round = 0; round < 200; ++round) {
    shown_.back() = std::byte{1};
    landed_.back() = std::byte{0};
    ASSERT_TRUE(show(round)) << "a fetch was refused";
    std::atomic<bool> started = false;
    bool fetched = false;
    std::thread reader([&] {
      started = true;
      fetched = fetch(round);
    });
    // Every other withdrawal is aimed at the middle of the copy.
    while (round % 2 == 0 && !started) std::this_thread::yield();
    withdraw(round);
    shown_.back() = std::byte{2};
    reader.join();

    ASSERT_EQ(landed_.back(), std::byte{fetched});
  }
}

}  // namespace
}  // namespace tocsin::transport
