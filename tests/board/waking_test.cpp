#include <gtest/gtest.h>
#include <sys/eventfd.h>

#include <thread>

#include "board/board.hpp"

namespace tocsin::board {
namespace {

using Sleep = Doorbell::Sleep;

// How often the bell has been struck since the last call.
eventfd_t strikes(int bell) {
  eventfd_t count = 0;
  eventfd_read(bell, &count);
  return count;
}

TEST(Waking, NewsWakesASleeperOnce) {
  Board board = Board::create(1);
  board.open_seat(0).doorbell.prepare(Sleep::on_descriptor, board.news());
  board.post_loss({});
  board.wake_all();
  board.post_revoke({9, 1});
  board.wake_all();
  EXPECT_EQ(strikes(board.bell_descriptor()), 1);
}

TEST(Waking, TheAgentsEchoOfARevokeWakesNobodyWhoHasReadIt) {
  Board board = Board::create(1);
  board.post_revoke({9, 1});
  board.open_seat(0).doorbell.prepare(Sleep::on_descriptor, board.news());
  board.post_revoke({9, 1});
  board.wake_all();
  EXPECT_EQ(strikes(board.bell_descriptor()), 0);
}

TEST(Waking, TheEchoWakesWhoeverHasNot) {
  Board board = Board::create(1);
  board.open_seat(0).doorbell.prepare(Sleep::on_descriptor, board.news());
  board.post_revoke({9, 1});
  board.post_revoke({9, 1});
  board.wake_all();
  EXPECT_EQ(strikes(board.bell_descriptor()), 1);
}

TEST(Waking, ARingerThatWasKilledHalfwayDoesNotKeepNewsOut) {
  Board board = Board::create(1);
  Doorbell& doorbell = board.open_seat(0).doorbell;
  doorbell.prepare(Sleep::on_descriptor, board.news());
  doorbell.ring(-1);
  board.post_loss({});
  board.wake_all();
  EXPECT_EQ(strikes(board.bell_descriptor()), 1);
}

// A lost wake-up hangs this.
TEST(Waking, NoNewsIsSleptThrough) {
  constexpr std::uint32_t sleeper_count = 4;
  constexpr std::uint32_t rounds = 20'000;
  Board board = Board::create(1);
  std::atomic<std::uint32_t> readings = 0;
  std::vector<std::jthread> sleepers;
  for (std::uint32_t index = 0; index < sleeper_count; ++index) {
    sleepers.emplace_back([&, &seat = board.open_seat(index)] {
      for (std::uint64_t seen = 0; seen < rounds; ++seen, ++readings, readings.notify_one()) {
        while (board.news() == seen) {
          seat.doorbell.prepare(Sleep::on_futex, seen);
          if (board.news() == seen) seat.doorbell.sleep_on_futex(1h);
          board.help_to_wake();
          seat.doorbell.finish();
        }
        board.risers().remove(seat.rising);
      }
    });
  }
  for (std::uint32_t round = 1; round <= rounds; ++round) {
    board.post_revoke({9, round});
    board.wake_all();
    for (std::uint32_t count = 0; (count = readings) < round * sleeper_count;) readings.wait(count);
  }
}

TEST(Waking, TheAgentDoesNotWaitForARiserThatNeverRises) {
  Board board = Board::create(1);
  board.open_seat(0).doorbell.prepare(Sleep::on_futex, board.news());
  board.post_loss({});
  board.wake_all();
  board.risers().await();
}

}  // namespace
}  // namespace tocsin::board
