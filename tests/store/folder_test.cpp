#include "store/disk/folder.hpp"

#include <gtest/gtest.h>

#include <fstream>
#include <latch>
#include <thread>

#include "base/error.hpp"
#include "store/disk/room_check.hpp"

namespace tocsin::store {
namespace {

namespace fs = std::filesystem;

TEST(FlushName, OnlyOurOwnAreRecognized) {
  const Flush flush{{.stamp = 99, .label = 7, .shard_count = 4}, 0xabc};
  EXPECT_EQ(parse_flush_name(name_of(flush)), flush);
  for (const char* name : {"", "version-7", "version-7.ranks-4.63.abc.1.bak",
                           "version-07.ranks-4.63.a.1", "version-7.ranks-0.63.abc.1", "results"}) {
    EXPECT_FALSE(parse_flush_name(name)) << name;
  }
}

TEST(Folder, AFlushThatManyNodesRemoveAtOnceGoesWhole) {
  constexpr int node_count = 8;
  const fs::path scratch = ::mkdtemp((testing::TempDir() + "tocsin-XXXXXX").data());
  const Flush flush{{.stamp = 1000, .label = 1, .shard_count = 1}, 2000};
  for (int round = 0; round < 20; ++round) {
    fs::create_directory(scratch / name_of(flush));
    for (int file = 0; file < 300; ++file) {
      std::ofstream(scratch / name_of(flush) / ("part-" + std::to_string(file)));
    }
    std::latch start(node_count);
    std::vector<std::jthread> nodes(node_count);
    for (std::jthread& node : nodes) {
      node = std::jthread([&] {
        PrivateFileTable files;
        start.arrive_and_wait();
        Folder(scratch, files).remove(flush);
      });
    }
    nodes.clear();
    EXPECT_TRUE(fs::is_empty(scratch));
  }
  fs::remove_all(scratch);
}

TEST(RoomCheck, PartsInOneFolderMustFitTogether) {
  const fs::path scratch = ::mkdtemp((testing::TempDir() + "tocsin-XXXXXX").data());
  const OpenFolder folder = open_folder(scratch, FolderUse::write);
  const fs::space_info disk = fs::space(scratch);
  const std::uint64_t size = (::geteuid() == 0 ? disk.free : disk.available) / 4;
  const auto fits = [&](std::size_t seat) {
    try {
      return RoomCheck(folder.handle.get(), node_at(seat), size, 100, "write").allowance(0) > 0;
    } catch (const Error&) {
      return false;
    }
  };
  EXPECT_TRUE(fits(0));
  std::size_t seat = 1;
  while (seat < 100 && fits(seat)) ++seat;
  EXPECT_LT(seat, 100);
  fs::remove_all(scratch);
}

TEST(RoomCheck, WhereRoomIsScarceAStepOfEveryNodeFitsInTheMargin) {
  constexpr std::size_t node_count = 20'000;
  const fs::path scratch = ::mkdtemp((testing::TempDir() + "tocsin-XXXXXX").data());
  const OpenFolder folder = open_folder(scratch, FolderUse::write);
  const fs::space_info disk = fs::space(scratch);
  RoomCheck room(folder.handle.get(), NodeId{0}, disk.available / 1000, node_count, "write");
  EXPECT_LE(room.allowance(0), std::max<std::uint64_t>(4096, disk.capacity / 100 / node_count));
  fs::remove_all(scratch);
}

TEST(Folder, AChildProcessWouldInheritNoFileOfACheckpoint) {
#ifdef __SANITIZE_THREAD__
  GTEST_SKIP() << "the table of descriptors stays shared under ThreadSanitizer";
#endif
  const fs::path scratch = ::mkdtemp((testing::TempDir() + "tocsin-XXXXXX").data());
  const auto count_open_files = [&](const char* table) {
    return std::ranges::count_if(fs::directory_iterator(table), [&](const fs::path& entry) {
      std::error_code ignored;
      return fs::read_symlink(entry, ignored).string().starts_with(scratch.string());
    });
  };
  std::ptrdiff_t in_process = 0;
  std::ptrdiff_t in_thread = 0;
  PrivateFileTable files;
  const Folder folder(scratch, files, [&](std::uint64_t) {
    in_process += count_open_files("/proc/self/fd");
    in_thread += count_open_files("/proc/thread-self/fd");
  });

  const Flush flush{{.stamp = 1000, .label = 1, .shard_count = 1}, 2000};
  folder.write(flush, Seat{}, {}, [] { return false; });
  Bytes head(8);
  folder.read_at(flush, NodeId{0}, 0, head);
  EXPECT_GT(in_thread, 0);
  EXPECT_EQ(in_process, 0);
  fs::remove_all(scratch);
}

}  // namespace
}  // namespace tocsin::store
