#include "store/memory/buffer_pool.hpp"

#include <gmock/gmock.h>

#include <filesystem>
#include <fstream>
#include <thread>

#include "store/files.hpp"
#include "store/memory/spare_memory.hpp"

namespace tocsin::store {
namespace {

namespace fs = std::filesystem;
constexpr std::int64_t mebibyte = 1 << 20;

// Marks the buffer, and returns whether it was marked before.
bool was_used(const BufferPointer& buffer) {
  const std::array mark{std::byte{1}};
  const bool was_marked = buffer->bytes()[0] == mark[0];
  buffer->write(0, mark);
  return was_marked;
}

TEST(BufferPool, ABufferIsReusedUntilTwoVersionsHaveHadNoUseForIt) {
  const BufferPool pool;
  EXPECT_FALSE(was_used(pool.take(mebibyte)));
  pool.age();
  pool.age();
  EXPECT_TRUE(was_used(pool.take(mebibyte + 1000)));
  EXPECT_FALSE(was_used(pool.take(mebibyte / 2)));
  for (int version = 0; version < 3; ++version) pool.age();
  EXPECT_FALSE(was_used(pool.take(mebibyte)));
}

TEST(BufferPool, OneThatAWriterNeverGaveBackIsNotReused) {
  const BufferPool pool;
  {
    const BufferPointer buffer = pool.take(mebibyte);
    was_used(buffer);
    static_cast<void>(buffer->lend_for_writing());
  }
  EXPECT_FALSE(was_used(pool.take(mebibyte)));
}

TEST(BufferPool, FreeBuffersMakeWayBeforeTheLimitIsReached) {
  const BufferPool pool({.memory_max = 5 * mebibyte, .spill_folder = ""});
  static_cast<void>(pool.take(4 * mebibyte));
  const BufferPointer first = pool.take(2 * mebibyte);
  const BufferPointer second = pool.take(2 * mebibyte);
  EXPECT_THAT([&] { return pool.take(2 * mebibyte); },
              testing::ThrowsMessage<NoRoom>(testing::HasSubstr("--checkpoint-memory is 5 MiB")));
}

TEST(BufferPool, AShardThatHasGrownTakesFreshPagesOnlyForTheDifference) {
  const BufferPool pool;
  EXPECT_FALSE(was_used(pool.take(20 * mebibyte)));
  for (const std::uint64_t size : {21, 20, 22, 21}) {
    const BufferPointer buffer = pool.take(size * mebibyte);
    EXPECT_TRUE(was_used(buffer));
    buffer->write(size * mebibyte - 1, std::array{std::byte{7}});
  }
}

TEST(BufferPool, ABufferGivesBackWhatItHasFarBeyondItsShard) {
  const BufferPool pool({.memory_max = 50 * mebibyte, .spill_folder = ""});
  BufferPointer buffer = pool.take(40 * mebibyte);
  was_used(buffer);
  pool.trim(*buffer, 38 * mebibyte);
  EXPECT_GE(buffer->bytes().size(), 40 * mebibyte);
  pool.trim(*buffer, 10 * mebibyte);
  const BufferPointer other = pool.take(36 * mebibyte);
  EXPECT_EQ(size_of(buffer->file()->get()), buffer->bytes().size());
  buffer = nullptr;
  EXPECT_TRUE(was_used(pool.take(10 * mebibyte + 300'000)));
}

TEST(Buffer, AMoveIsGivenUpIfSomebodyWritesMeanwhile) {
  const BufferPointer buffer = BufferPool().take(10 * mebibyte);
  int pieces = 0;
  const auto write_to_first_piece = [&] { return ++pieces != 2 || !was_used(buffer); };
  EXPECT_FALSE(
      buffer->copy_to_disk(make_memory_file(), Buffer::Place::own_disk, write_to_first_piece));
  EXPECT_FALSE(buffer->is_on_disk());
  EXPECT_TRUE(was_used(buffer));
}

// A machine of 1 GiB, with a margin of 128 MiB.
class BufferPoolOnASmallMachine : public testing::Test {
 protected:
  BufferPoolOnASmallMachine() { fs::create_directory(root_ / "proc"); }
  ~BufferPoolOnASmallMachine() override { fs::remove_all(root_); }

  void set_available(std::int64_t mebibytes) const {
    std::ofstream(root_ / "proc/meminfo")
        << "MemTotal: 1048576 kB\nMemAvailable: " << mebibytes * 1024 << " kB\n";
  }

  // Returns whether there was anything to do.
  static bool finish_making_room(const BufferPool& pool) {
    const bool had_work = pool.holds_too_much();
    while (pool.holds_too_much()) std::this_thread::sleep_for(1ms);
    return had_work;
  }

  fs::path root_ = ::mkdtemp((testing::TempDir() + "tocsin-XXXXXX").data());
};

TEST_F(BufferPoolOnASmallMachine, WithADiskItLeavesAReserveForEachCore) {
  const BufferPool pool({.spill_folder = testing::TempDir(), .root = root_, .core_count = 2});
  set_available(400);
  const std::array buffers{pool.take(160 * mebibyte), pool.take(180 * mebibyte)};
  EXPECT_FALSE(buffers[0]->is_on_disk());
  EXPECT_TRUE(buffers[1]->is_on_disk());
  EXPECT_FALSE(pool.holds_too_much());
  set_available(1000);
  EXPECT_GT(pool.make_room().time_left, 80ms);

  set_available(200);
  const BufferPool::Pressure pressure = pool.make_room();
  EXPECT_TRUE(pressure.is_making_room);
  EXPECT_GT(pressure.time_left, 0s) << "the ranks run on in the first half of the reserve";
  set_available(170);
  EXPECT_LE(pool.make_room().time_left, 0s);
}

TEST_F(BufferPoolOnASmallMachine, AnOverrunOfTheBrakeKeepsItSmallOnlyForAWhile) {
  const BufferPool pool({.spill_folder = testing::TempDir(), .root = root_, .core_count = 2});
  const auto count_small_versions = [&](bool rolls_back) {
    set_available(900);
    BufferPointer buffer = pool.take(20 * mebibyte);
    set_available(20);
    EXPECT_TRUE(finish_making_room(pool));
    if (rolls_back) pool.set_aside_for_ranks(1);
    pool.set_aside_for_ranks(0);
    set_available(900);
    int count = 0;
    for (; pool.capacity(Margin::wide).memory < 400 * mebibyte && count < 10'000; ++count)
      pool.age();
    return count;
  };
  EXPECT_EQ(count_small_versions(false), 4);
  EXPECT_EQ(count_small_versions(false), 8);
  EXPECT_EQ(count_small_versions(true), 16 * 64);
}

TEST_F(BufferPoolOnASmallMachine, AListGoesPastTheMarginAndTheLimit) {
  const BufferPool pool({.memory_max = 21 * mebibyte, .spill_folder = "", .root = root_});
  set_available(900);
  const BufferPointer image = pool.take(20 * mebibyte);
  set_available(100);
  for (const std::uint64_t size : {4096L, 2 * mebibyte}) {
    EXPECT_THROW(std::ignore = pool.take(size), NoRoom);
    EXPECT_GE(pool.take_for_list(size)->bytes().size(), size);
  }
}

TEST_F(BufferPoolOnASmallMachine, WithoutABrakeItKeepsOnlyAnEighth) {
  const BufferPool pool({.spill_folder = testing::TempDir(), .root = root_, .has_brake = false});
  set_available(400);
  const std::array buffers{pool.take(20 * mebibyte), pool.take(20 * mebibyte)};
  EXPECT_FALSE(buffers[0]->is_on_disk());
  EXPECT_TRUE(buffers[1]->is_on_disk());
  EXPECT_FALSE(pool.holds_too_much());
  set_available(250);
  EXPECT_TRUE(pool.holds_too_much());
}

TEST_F(BufferPoolOnASmallMachine, ItFreesWhatIsUnusedAndThenMovesWhatHasRestedLongest) {
  const BufferPool pool({.memory_max = 1 << 30, .spill_folder = testing::TempDir(), .root = root_});
  set_available(900);
  const std::array buffers{pool.take(10 * mebibyte), pool.take(10 * mebibyte),
                           pool.take(4 * mebibyte)};
  const Descriptor writer = buffers[2]->lend_for_writing();
  const ByteView older = buffers[1]->bytes();
  buffers[1]->write(older.size() - 1, std::array{std::byte{7}});
  was_used(buffers[0]);
  was_used(pool.take(30 * mebibyte));
  set_available(100);
  EXPECT_TRUE(finish_making_room(pool));
  // What is left makes a small pool.
  EXPECT_FALSE(buffers[0]->is_on_disk());
  EXPECT_TRUE(buffers[1]->is_on_disk());
  EXPECT_FALSE(buffers[2]->is_on_disk());
  EXPECT_EQ(older.back(), std::byte{7});
  set_available(900);
  EXPECT_FALSE(was_used(pool.take(30 * mebibyte)));
}

TEST_F(BufferPoolOnASmallMachine, ItDoesNotWaitForAWriterOrForADiskThatRefuses) {
  for (const bool is_lent : {true, false}) {
    const BufferPool pool({.spill_folder = is_lent ? root_ : root_ / "missing", .root = root_});
    set_available(900);
    const BufferPointer buffer = pool.take(20 * mebibyte);
    const Descriptor writer = is_lent ? buffer->lend_for_writing() : Descriptor();
    set_available(100);
    EXPECT_NE(finish_making_room(pool), is_lent);
    EXPECT_FALSE(buffer->is_on_disk());
  }
}

TEST_F(BufferPoolOnASmallMachine, ItTakesBackATentativeLoanUnlessThatIsConfirmed) {
  for (const bool is_confirmed : {true, false}) {
    const BufferPool pool({.spill_folder = root_ / "missing", .root = root_});
    set_available(170);
    const BufferPointer buffer = pool.take(20 * mebibyte);
    const Descriptor writer = buffer->lend_for_writing();
    pool.begin_tentative_loans();
    pool.note_lent_for_image(*buffer);
    EXPECT_FALSE(pool.holds_too_much()) << "the node is full, but the ranks have not grown";
    if (is_confirmed) {
      EXPECT_TRUE(pool.confirm_loans());
    }
    set_available(140);
    std::ignore = finish_making_room(pool);
    EXPECT_EQ(size_of(writer.get()) > 0, is_confirmed);
    EXPECT_EQ(pool.is_large(), is_confirmed);
    EXPECT_EQ(pool.confirm_loans(), is_confirmed);
  }
}

TEST_F(BufferPoolOnASmallMachine, ItTakesAllThatIsSpareWithoutADiskOrOnTheUsersWord) {
  set_available(200);
  for (const RoomSettings& settings :
       {RoomSettings{.spill_folder = "", .root = root_},
        RoomSettings{.memory_max = 1 << 30, .spill_folder = testing::TempDir(), .root = root_}}) {
    const BufferPool pool(settings);
    const BufferPointer buffer = pool.take(40 * mebibyte);
    EXPECT_FALSE(buffer->is_on_disk());
    EXPECT_FALSE(pool.holds_too_much());
  }
}

TEST_F(BufferPoolOnASmallMachine, TheMemoryOfRanksThatAreAboutToBeRestoredIsNotSpare) {
  const BufferPool pool({.memory_max = 1 << 30, .spill_folder = testing::TempDir(), .root = root_});
  const BufferPool diskless({.spill_folder = "", .root = root_});
  set_available(900);
  const BufferPointer before = pool.take(20 * mebibyte);
  pool.set_aside_for_ranks(800 * mebibyte);
  diskless.set_aside_for_ranks(800 * mebibyte);
  EXPECT_TRUE(pool.holds_too_much());
  EXPECT_TRUE(pool.take(20 * mebibyte)->is_on_disk());
  EXPECT_FALSE(pool.would_crowd_out_ranks(20 * mebibyte));
  EXPECT_TRUE(diskless.would_crowd_out_ranks(20 * mebibyte));
}

TEST_F(BufferPoolOnASmallMachine, RanksThatAreBeingRestoredDoNotCountTwice) {
  const BufferPool pool({.spill_folder = testing::TempDir(), .root = root_});
  set_available(900);
  const BufferPointer buffer = pool.take(20 * mebibyte);
  pool.set_aside_for_ranks(600 * mebibyte);
  set_available(400);
  EXPECT_FALSE(pool.holds_too_much());
}

TEST(SpareMemory, IsTheLeastOfTheMachineAndOfEveryCgroupAbove) {
  const fs::path root = ::mkdtemp((testing::TempDir() + "tocsin-XXXXXX").data());
  const auto write = [&](const std::string& name, const auto& text) {
    fs::create_directories((root / name).parent_path());
    std::ofstream(root / name) << text;
  };
  write("proc/meminfo", "MemTotal: 8388608 kB\nMemFree: 1 kB\nMemAvailable: 4194304 kB\n");
  EXPECT_EQ(spare_memory(root), (4096 - 1024) * mebibyte);

  write("proc/self/cgroup", "0::/job/step\n");
  write("sys/fs/cgroup/job/step/memory.max", "max");
  write("sys/fs/cgroup/job/step/memory.current", 1);
  write("sys/fs/cgroup/job/memory.max", 800 * mebibyte);
  write("sys/fs/cgroup/job/memory.current", 500 * mebibyte);
  write("sys/fs/cgroup/job/memory.stat", "shmem 99\ninactive_file 1048576\nactive_file 2097152\n");
  EXPECT_EQ(spare_memory(root), (800 - 497 - 100) * mebibyte);
  write("sys/fs/cgroup/job/step/memory.high", 160 * mebibyte);
  EXPECT_EQ(spare_memory(root), (160 - 20) * mebibyte - 1);
  EXPECT_FALSE(dies_together(root));
  write("sys/fs/cgroup/job/memory.oom.group", 1);
  EXPECT_TRUE(dies_together(root));

  write("proc/meminfo", "MemTotal: 8388608 kB\nMemAvailable: 4194304 kB\nSwapTotal: 65536 kB\n");
  EXPECT_EQ(memory_limit(root), (160 + 64) * mebibyte);
  write("sys/fs/cgroup/job/memory.swap.max", 8 * mebibyte);
  EXPECT_EQ(memory_limit(root), (160 + 8) * mebibyte);

  write("proc/self/cgroup", "5:cpu:/other\n4:memory:/job\n");
  write("sys/fs/cgroup/memory/job/memory.limit_in_bytes", 80 * mebibyte);
  write("sys/fs/cgroup/memory/job/memory.usage_in_bytes", 75 * mebibyte);
  EXPECT_EQ(spare_memory(root), -5 * mebibyte);
  fs::remove_all(root);
}

}  // namespace
}  // namespace tocsin::store
