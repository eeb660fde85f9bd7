#include "store/folder.hpp"

#include <gtest/gtest.h>

#include <fstream>
#include <latch>
#include <thread>

namespace tocsin::store {
namespace {

namespace fs = std::filesystem;

TEST(Folder, ADrainThatManyNodesRemoveAtOnceGoesWhole) {
  constexpr int node_count = 8;
  const fs::path scratch = ::mkdtemp((testing::TempDir() + "tocsin-XXXXXX").data());
  const Drain drain{{.stamp = 1000, .label = 1, .part_count = 1}, 2000};
  for (int round = 0; round < 20; ++round) {
    fs::create_directory(scratch / name_of(drain));
    for (int file = 0; file < 300; ++file) {
      std::ofstream(scratch / name_of(drain) / std::to_string(file));
    }
    std::latch start(node_count);
    std::vector<std::jthread> nodes(node_count);
    for (std::jthread& node : nodes) {
      node = std::jthread([&] {
        start.arrive_and_wait();
        Folder(scratch).remove(drain);
      });
    }
    nodes.clear();
    EXPECT_TRUE(fs::is_empty(scratch));
  }
  fs::remove_all(scratch);
}

}  // namespace
}  // namespace tocsin::store
