#include "board/board.hpp"

#include <gmock/gmock.h>
#include <sys/wait.h>

#include <csignal>

namespace tocsin::board {
namespace {

TEST(Board, ARevokeNamesOneLifeOfAnId) {
  Board board = Board::create(4);
  board.post_revoke({9, 2});
  board.post_revoke({9, 1});
  EXPECT_TRUE(board.is_revoked({9, 2}));
  EXPECT_FALSE(board.is_revoked({9, 3}));
  EXPECT_FALSE(board.is_revoked({10, 2}));
}

TEST(Board, AKilledProcessLeavesItsLastWordsOnTheGroupsItUsedLast) {
  Board board = Board::create(1);
  Seat& seat = board.open_seat(0);
  const pid_t child = fork();
  if (child == 0) {
    seat.life.hold_for_life();
    for (std::uint32_t id : {10, 11, 12, 13, 10, 14}) seat.record({{id, 1}, id * 2});
    std::raise(SIGSTOP);
  }
  ASSERT_EQ(waitpid(child, nullptr, WUNTRACED), child);
  kill(child, SIGKILL);
  seat.life.await_end();
  waitpid(child, nullptr, 0);

  EXPECT_THAT(seat.last_words(), testing::UnorderedElementsAre(
                                     CollectivesDone{{10, 1}, 20}, CollectivesDone{{12, 1}, 24},
                                     CollectivesDone{{13, 1}, 26}, CollectivesDone{{14, 1}, 28}));
}

}  // namespace
}  // namespace tocsin::board
