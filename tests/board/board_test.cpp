#include "board/board.hpp"

#include <gmock/gmock.h>
#include <sys/wait.h>

#include <csignal>

#include "base/context_id_ranges.hpp"

namespace tocsin::board {
namespace {

TEST(Board, ARevokeNamesOneEpochOfAContextId) {
  Board board = Board::create(4);
  board.post_revoke({9, 2});
  board.post_revoke({9, 1});
  EXPECT_TRUE(board.is_revoked({9, 2}));
  EXPECT_FALSE(board.is_revoked({9, 3}));
  EXPECT_FALSE(board.is_revoked({10, 2}));
}

TEST(Board, TheMillionthWorkerOfAProtectedJobHasAnIdThatIsNotRevoked) {
  const std::optional<ContextId> id = protected_context_id({.serial = 1'000'000}, 128, 1);
  ASSERT_TRUE(id);
  EXPECT_FALSE(Board::create(128).is_revoked(*id));
}

TEST(Board, AKilledProcessLeavesItsCollectiveCountsForTheGroupsItUsedLast) {
  Board board = Board::create(1);
  ProcessSlot& slot = board.open_slot(0);
  const pid_t child = fork();
  if (child == 0) {
    slot.liveness_lock.hold_until_exit();
    for (std::uint32_t id : {10, 11, 12, 13, 10, 14}) slot.record({{id, 1}, id * 2});
    std::raise(SIGSTOP);
  }
  ASSERT_EQ(waitpid(child, nullptr, WUNTRACED), child);
  kill(child, SIGKILL);
  slot.liveness_lock.await_end();
  waitpid(child, nullptr, 0);

  EXPECT_THAT(
      slot.completed_collectives(),
      testing::UnorderedElementsAre(CollectiveCount{{10, 1}, 20}, CollectiveCount{{12, 1}, 24},
                                    CollectiveCount{{13, 1}, 26}, CollectiveCount{{14, 1}, 28}));
}

}  // namespace
}  // namespace tocsin::board
