#include "transport/shared_memory/loan.hpp"

#include <gtest/gtest.h>

#include <thread>

#include "base/wire.hpp"

namespace tocsin::transport {
namespace {

using Outcome = Loan::Outcome;
constexpr std::size_t size = 1 << 20;

class LoanTest : public testing::Test {
 protected:
  void SetUp() override {
    loan_.offer(lent_.data());
    if (collect() == Outcome::refused) GTEST_SKIP() << "this system forbids process_vm_readv";
    loan_.offer(lent_.data());
  }
  Outcome collect(const Lender& lender = Lender::this_process()) {
    return loan_.collect(lender, landed_.data(), size);
  }
  void recall() {
    loan_.recall([] { return false; });
  }

  Loan loan_;
  Bytes lent_ = Bytes(size, std::byte{1});
  Bytes landed_ = Bytes(size);
};

TEST_F(LoanTest, AnotherProcessWithTheLendersPidIsNotBelieved) {
  Lender impostor = Lender::this_process();
  ++impostor.token;
  EXPECT_EQ(collect(impostor), Outcome::refused);
}

TEST_F(LoanTest, UnreadableMemoryIsRefusedAndHoldsUpNoRecall) {
  loan_.offer(nullptr);
  EXPECT_EQ(collect(), Outcome::refused);
  recall();
}

TEST_F(LoanTest, NothingIsReadOnceARecallHasReturned) {
  for (int round = 0; round < 200; ++round) {
    lent_.back() = std::byte{1};
    landed_.back() = std::byte{0};
    loan_.offer(lent_.data());
    std::atomic<bool> started = false;
    Outcome outcome{};
    std::thread reader([&] {
      started = true;
      outcome = collect();
    });
    // Every other recall is aimed at the middle of the copy.
    while (round % 2 == 0 && !started) std::this_thread::yield();
    recall();
    lent_.back() = std::byte{2};
    reader.join();

    ASSERT_NE(outcome, Outcome::refused);
    ASSERT_EQ(landed_.back(), std::byte{outcome == Outcome::collected});
  }
}

}  // namespace
}  // namespace tocsin::transport
