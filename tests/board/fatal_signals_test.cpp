#include "board/fatal_signals.hpp"

#include <gtest/gtest.h>
#include <unistd.h>

#include <csignal>
#include <cstdint>
#include <cstring>

namespace tocsin::board {
namespace {

// Its agent would take a rank that was parked there to be dumping core, and never kill it.
TEST(FatalSignalsDeathTest, NoSignalCanParkAThreadThatHasAnnouncedItsDeath) {
  const auto exit_with_whether_blocked = [] {
    std::signal(SIGQUIT, SIG_DFL);
    announce_fatal_signals(-1);
    struct sigaction action {};
    ::sigaction(SIGQUIT, nullptr, &action);
    std::uint64_t blocked = 0;
    std::memcpy(&blocked, &action.sa_mask, sizeof blocked);
    constexpr int park_signal = 33;
    ::_exit(static_cast<int>(blocked >> (park_signal - 1) & 1));
  };
  EXPECT_EXIT(exit_with_whether_blocked(), testing::ExitedWithCode(1), "");
}

}  // namespace
}  // namespace tocsin::board
