#include <fcntl.h>
#include <gmock/gmock.h>

#include <fstream>
#include <future>
#include <random>
#include <thread>

#include "base/copy_bytes.hpp"
#include "server_cluster.hpp"
#include "store/disk/folder.hpp"

namespace tocsin::store {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;
using enum StorageLevel;
using enum VersionState;

enum class Kind : std::uint8_t { copied, coded };

// Each test runs with small shards, which are copied, and with one large one, which has all coded.
class CheckpointServerTest : public testing::TestWithParam<Kind> {
 protected:
  ~CheckpointServerTest() override { fs::remove_all(scratch_); }

  static Version version(std::uint32_t label, std::uint32_t shard_count) {
    return {.stamp = 1000 + label, .label = label, .shard_count = shard_count};
  }
  static std::size_t size_of(std::uint32_t number) {
    if (GetParam() == Kind::copied) return number == 2 ? 0 : 5000 + 40'000 * (number % 5);
    return number == 0 ? 4'200'000 : number * 370'001 % 1'500'000;
  }
  static std::vector<Descriptor> save(ServerCluster& servers, const Version& version,
                                      std::uint32_t per_node = 1) {
    std::vector<Descriptor> files;
    for (std::uint32_t shard = 0; shard < version.shard_count; ++shard) {
      files.push_back(servers.keep(shard / per_node, {version, shard}, size_of(shard)));
    }
    return files;
  }
  static bool is_right(ServerCluster& servers, std::size_t node, const ShardKey& key,
                       bool recheck = false) {
    return servers.fetch(node, key, recheck) ==
           ServerCluster::contents_of(key, size_of(key.number));
  }
  static bool has_all(ServerCluster& servers, std::size_t node, const Version& version) {
    for (std::uint32_t shard = 0; shard < version.shard_count; ++shard) {
      if (!is_right(servers, node, {version, shard})) return false;
    }
    return true;
  }
  static void damage(int file, off_t offset) {
    char byte = 0;
    ASSERT_EQ(::pread(file, &byte, 1, offset), 1);
    byte ^= 4;
    ASSERT_EQ(::pwrite(file, &byte, 1, offset), 1);
  }
  [[nodiscard]] Flush flush_to(const std::string& folder, const Version& saved) const {
    ServerCluster servers(saved.shard_count, folder);
    save(servers, saved);
    EXPECT_EQ(servers.await(0, saved, disk), confirmed);
    return servers.status(0).on_disk;
  }

  std::string scratch_ = ::mkdtemp((testing::TempDir() + "tocsin-XXXXXX").data());
  std::string folder_ = scratch_ + "/made/on/demand";
};

INSTANTIATE_TEST_SUITE_P(, CheckpointServerTest, testing::Values(Kind::copied, Kind::coded),
                         [](const auto& test) {
                           return test.param == Kind::coded ? "Coded" : "Copied";
                         });

TEST_P(CheckpointServerTest, OneFrozenServerStopsCommitsAndKnowsWhatCameBefore) {
  ServerCluster servers(5, folder_);
  save(servers, version(1, 5));
  ASSERT_EQ(servers.await(0, version(1, 5), memory), confirmed);

  EXPECT_THAT(servers.server(3).freeze_commits(),
              testing::Each(testing::Property(&Layout::version, version(1, 5))));
  save(servers, version(2, 5));
  while (servers.status(3).encoding.version() != version(2, 5)) std::this_thread::sleep_for(1ms);
  std::this_thread::sleep_for(500ms);
  EXPECT_EQ(servers.status(0).committed.version(), version(1, 5));

  servers.server(3).thaw_commits();
  EXPECT_EQ(servers.await(0, version(2, 5), memory), confirmed);
}

// A rank that found the shards sooner could give its next version a stamp that the branch voids.
TEST_P(CheckpointServerTest, NoShardsAreListedUntilASearchHasBegunItsBranch) {
  std::ignore = flush_to(folder_, version(1, 5));
  ServerCluster servers(5, folder_);
  std::promise<Response> listed;
  servers.server(0).submit(LoadFromDisk{.search = 2000}, [](const Reply&) {});
  servers.server(0).submit(List{node_at(0)},
                           [&](Reply reply) { listed.set_value(reply.response); });
  const Response response = listed.get_future().get();
  EXPECT_EQ(response.status.history.newest().restored, version(1, 5).stamp);
  EXPECT_EQ(response.shards.size(), 1);
}

TEST_P(CheckpointServerTest, AConfirmedVersionDisplacesTheOneBefore) {
  ServerCluster servers(12, "");
  for (std::uint32_t label = 1; label <= 3; ++label) {
    save(servers, version(label, 12));
    for (std::size_t node = 0; node < 12; ++node) {
      ASSERT_EQ(servers.await(node, version(label, 12), memory), confirmed);
    }
  }
  EXPECT_EQ(servers.status(0).committed.is_coded, GetParam() == Kind::coded);
  for (std::size_t node = 0; node < 12; ++node) {
    const auto shards = servers.ask(0, List{node_at(node)}).response.shards;
    ASSERT_EQ(shards.size(), 1);
    EXPECT_EQ(shards[0].key.version, version(3, 12));
  }
  EXPECT_TRUE(has_all(servers, 5, version(3, 12)));
}

TEST_P(CheckpointServerTest, NoNodeHearsOfAConfirmationBeforeItIsLogged) {
  std::atomic<bool> was_heard = false;
  ServerCluster servers(3, "");
  servers.before_logging([&](const std::string& state) {
    if (state != "in_memory") return;
    std::this_thread::sleep_for(300ms);
    was_heard = static_cast<bool>(servers.server(1).confirmed().in_memory.version);
  });
  save(servers, version(1, 3));
  ASSERT_TRUE(servers.await_events("in_memory", 1));
  EXPECT_FALSE(was_heard);
}

TEST_P(CheckpointServerTest, AVersionThatLacksAShardDoesNotDisplaceTheOneBefore) {
  ServerCluster servers(4, folder_);
  save(servers, version(1, 4));
  for (std::uint32_t shard = 0; shard < 3; ++shard) servers.keep(shard, {version(2, 4), shard});
  ASSERT_EQ(servers.await(0, version(1, 4), disk), confirmed);
  for (std::size_t node = 0; node < 4; ++node) {
    EXPECT_EQ(servers.ask(node, Settle{2000}).response.version, version(1, 4));
    EXPECT_EQ(servers.ask(node, List{node_at(node)}).response.shards.size(), 1);
  }
  servers.evict(0);
  servers.evict(1);
  EXPECT_TRUE(has_all(servers, 2, version(1, 4)));
}

TEST_P(CheckpointServerTest, TheInventoryTellsWhatALossWouldCost) {
  ServerCluster servers(6, "");
  EXPECT_EQ(servers.server(0).inventory(), Inventory{});
  save(servers, version(1, 12), 2);
  ASSERT_EQ(servers.await(0, version(1, 12), memory), confirmed);
  servers.keep(0, {version(2, 12), 1});

  const Inventory inventory = servers.server(0).inventory();
  EXPECT_EQ(inventory.committed.version(), version(1, 12));
  EXPECT_EQ(inventory.shards, (ShardRanges{{0, 1}}));
  EXPECT_FALSE(servers.server(0).would_lose_version(std::array{node_at(1), node_at(3)}));
  EXPECT_TRUE(servers.server(0).would_lose_version(std::array{node_at(1), node_at(3), node_at(5)}));
}

// Nodes 10 and 11 are spares. Each reads both lost shards, as if given the other's ranks.
TEST(CheckpointServer, AShardThatWasOnlyReadMakesRoomForTheNextVersion) {
  constexpr std::size_t size = 5 << 20;
  ServerCluster servers(12, "", [](std::size_t node) {
    return RoomSettings{size * (node == 9 ? 6 : 3), ""};
  });
  const Version first{.stamp = 1001, .label = 1, .shard_count = 10};
  const Version second{.stamp = 1002, .label = 2, .shard_count = 10};
  for (std::uint32_t shard = 0; shard < 10; ++shard) servers.keep(shard, {first, shard}, size);
  ASSERT_EQ(servers.await(0, first, memory), confirmed);
  servers.evict(8);
  servers.evict(3);
  for (const std::size_t spare : {10, 11}) {
    for (const std::uint32_t shard : {3, 8}) ASSERT_TRUE(servers.fetch(spare, {first, shard}));
  }
  for (std::uint32_t shard = 0; shard < 10; ++shard) {
    servers.keep(shard == 3 ? 10 : shard == 8 ? 11 : shard, {second, shard}, size);
    if (shard != 8) continue;
    for (const std::uint32_t lost : {3, 8}) {
      EXPECT_EQ(servers.fetch(9, {first, lost}), ServerCluster::contents_of({first, lost}, size));
    }
  }
  EXPECT_EQ(servers.await(0, second, memory), confirmed);
}

// Node 6 is a spare, which holds only parity.
TEST_P(CheckpointServerTest, EveryPairOfNodesMayBeLost) {
  for (std::size_t first = 0; first < 7; ++first) {
    for (std::size_t second = first + 1; second < 7; ++second) {
      ServerCluster servers(7, "");
      save(servers, version(1, 12), 2);
      ASSERT_EQ(servers.await(0, version(1, 12), memory), confirmed);
      servers.crash(second);
      servers.evict(first);
      servers.evict(second);
      const std::size_t survivor = first > 0 ? 0 : second > 1 ? 1 : 2;
      EXPECT_TRUE(has_all(servers, survivor, version(1, 12))) << first << " and " << second;
    }
  }
}

TEST_P(CheckpointServerTest, RedundancyIsRebuiltAfterEachLossOfTwoNodes) {
  ServerCluster servers(12, "");
  save(servers, version(1, 12));
  ASSERT_EQ(servers.await(0, version(1, 12), memory), confirmed);
  for (std::size_t round = 0; round < 4; ++round) {
    servers.crash(round + 4);  // It holds some of the same shards as the root, which crashes too.
    servers.evict(round);
    servers.evict(round + 4);
    ASSERT_TRUE(servers.await_events("copied_afresh", round + 1));
  }
  servers.crash(9);
  servers.evict(8);
  servers.evict(9);
  EXPECT_TRUE(has_all(servers, 11, version(1, 12)));
}

TEST_P(CheckpointServerTest, AWaitAfterALossEndsOnlyWhenTwoMoreNodesCanBeLost) {
  ServerCluster servers(9, "");
  save(servers, version(1, 9));
  ASSERT_EQ(servers.await(0, version(1, 9), memory), confirmed);
  for (const std::size_t lost : {8, 7, 6}) {
    const DecisionId before = servers.status(0).in_memory;
    servers.evict(lost);
    const Response response =
        servers.ask(0, Await{.version = version(1, 9), .needs_parity = true}).response;
    EXPECT_GT(response.status.in_memory.view, before.view);
    EXPECT_EQ(response.failure_text, "");
  }
}

TEST_P(CheckpointServerTest, ALossAtAnyMomentOfEncodingLeavesOneWholeVersion) {
  std::mt19937 random(1);
  for (std::size_t trial = 0; trial < 12; ++trial) {
    ServerCluster servers(6, "");
    save(servers, version(1, 6));
    ASSERT_EQ(servers.await(0, version(1, 6), memory), confirmed);
    save(servers, version(2, 6));
    std::this_thread::sleep_for(random() % 6000 * 1us);
    const bool was_confirmed = servers.status(5).in_memory.version == version(2, 6);
    servers.evict(trial % 5);
    const Response settled = servers.ask(5, Settle{2000}).response;
    EXPECT_EQ(settled.failure_text, "");
    EXPECT_GE(settled.version, version(was_confirmed ? 2 : 1, 6));
    EXPECT_EQ(servers.ask((trial + 1) % 5, Settle{2000}).response.version, settled.version);
    EXPECT_TRUE(has_all(servers, 5, settled.version));
  }
}

TEST_P(CheckpointServerTest, ASecondLossAtAnyMomentOfARebuildLosesNothing) {
  std::mt19937 random(1);
  for (std::size_t trial = 0; trial < 12; ++trial) {
    ServerCluster servers(6, "");
    save(servers, version(1, 6));
    ASSERT_EQ(servers.await(0, version(1, 6), memory), confirmed);
    servers.evict(0);
    std::this_thread::sleep_for(random() % 6000 * 1us);
    servers.evict(1 + trial % 4);
    EXPECT_TRUE(has_all(servers, 5, version(1, 6)));
  }
}

TEST_P(CheckpointServerTest, LosingTooMuchIsAClearError) {
  ServerCluster servers(6, "");
  save(servers, version(1, 6));
  ASSERT_EQ(servers.await(0, version(1, 6), memory), confirmed);
  for (const std::size_t node : {0, 2, 4}) servers.crash(node);
  for (const std::size_t node : {0, 2, 4}) servers.evict(node);
  EXPECT_THAT(servers.ask(1, Settle{2000}).response.failure_text,
              HasSubstr("checkpoint 1 is lost: 3 of its 6 shards"));
  EXPECT_THAT(servers.ask(1, Fetch{{version(1, 6), 0}}).response.failure_text,
              HasSubstr("shard 0 of checkpoint 1 has no good copy"));
  EXPECT_TRUE(is_right(servers, 1, {version(1, 6), 3}));
}

TEST_P(CheckpointServerTest, ACorruptShardIsRebuiltEvenBesideALostNode) {
  ServerCluster servers(6, "");
  const auto files = save(servers, version(1, 6));
  ASSERT_EQ(servers.await(0, version(1, 6), memory), confirmed);
  damage(files[1].get(), 1000);
  EXPECT_TRUE(is_right(servers, 1, {version(1, 6), 1}, true)) << "on its own node";
  damage(files[4].get(), 1000);
  EXPECT_TRUE(is_right(servers, 5, {version(1, 6), 4})) << "on another node";
  ASSERT_TRUE(servers.await_events("bad_copy", 2));

  ServerCluster others(6, "");
  const auto other_files = save(others, version(1, 6));
  ASSERT_EQ(others.await(0, version(1, 6), memory), confirmed);
  for (off_t offset = 0; offset < std::ssize(ServerCluster::contents_of({}, size_of(3)));
       offset += 4096) {
    damage(other_files[3].get(), offset);
  }
  others.evict(0);
  EXPECT_TRUE(has_all(others, 5, version(1, 6)));
}

TEST_P(CheckpointServerTest, ADamagedShardBeyondRepairIsKnownToEveryNodeThatSettles) {
  ServerCluster servers(6, "");
  const auto files = save(servers, version(1, 6));
  ASSERT_EQ(servers.await(0, version(1, 6), memory), confirmed);
  for (off_t offset = 0; offset < static_cast<off_t>(size_of(0)); offset += 4096) {
    damage(files[0].get(), offset);
  }
  servers.crash(4);
  servers.evict(2);
  servers.evict(4);
  ASSERT_FALSE(servers.fetch(0, {version(1, 6), 0}, true));
  for (const std::size_t node : {5, 3, 1, 0}) {
    EXPECT_THAT(servers.ask(node, Settle{2000}).response.failure_text,
                HasSubstr("checkpoint 1 is lost"));
  }
}

// The second node finds its damage, and drops the shard, while it takes part in the first's
// rebuild.
TEST_P(CheckpointServerTest, TwoDamagedShardsAreRebuiltAtOnce) {
  std::mt19937 random(1);
  for (std::uint32_t trial = 0; trial < 12; ++trial) {
    ServerCluster servers(5, "");
    const auto key = [](std::uint32_t shard) { return ShardKey{version(1, 5), shard}; };
    std::vector<Descriptor> files;
    for (std::uint32_t shard = 0; shard < 5; ++shard) {
      files.push_back(servers.keep(shard, key(shard), 2 * size_of(0)));
    }
    ASSERT_EQ(servers.await(0, version(1, 5), memory), confirmed);
    const std::uint32_t other = 1 + trial % 4;
    for (const std::uint32_t shard : {0U, other}) {
      for (off_t offset = 0; offset < static_cast<off_t>(size_of(0) / 4); offset += 4096) {
        damage(files[shard].get(), offset);
      }
    }
    const auto is_rebuilt = [&](std::uint32_t shard) {
      return servers.fetch(shard, key(shard), true) ==
             ServerCluster::contents_of(key(shard), 2 * size_of(0));
    };
    auto first = std::async(std::launch::async, is_rebuilt, 0);
    std::this_thread::sleep_for(random() % 6000 * 1us);
    EXPECT_TRUE(is_rebuilt(other));
    EXPECT_TRUE(first.get());
  }
}

TEST_P(CheckpointServerTest, AReaderCannotWriteAndItsBufferIsNotReused) {
  ServerCluster servers(4, "");
  save(servers, version(1, 4));
  ASSERT_EQ(servers.await(0, version(1, 4), memory), confirmed);
  const auto [response, file] = servers.ask(0, Fetch{{version(1, 4), 0}});
  EXPECT_LT(::pwrite(file.get(), "x", 1, 0), 0);
  EXPECT_FALSE(Mapping::shared(file.get(), 4096));
  for (std::uint32_t label = 2; label <= 5; ++label) {
    save(servers, version(label, 4));
    ASSERT_EQ(servers.await(0, version(label, 4), memory), confirmed);
  }
  EXPECT_TRUE(is_intact(file.get(), response.size, response.checksum));
}

TEST_P(CheckpointServerTest, AWriterMayOutgrowItsReservation) {
  ServerCluster servers(1, "");
  const ShardKey key{version(1, 1), 0};
  const auto [response, file] = servers.ask(0, Reserve{10});
  append(file.get(), ServerCluster::contents_of(key, size_of(0)), "write a shard");
  EXPECT_EQ(servers.ask(0, Publish{response.ticket, key, size_of(0)}).response.failure_text, "");
  EXPECT_TRUE(is_right(servers, 0, key));
}

TEST_P(CheckpointServerTest, AShardThatCompressesWellIsStoredSoAndComesBackWhole) {
  const Version saved = version(1, 4);
  Bytes uniform((17 << 20) + 3, std::byte{9});
  copy_bytes(ServerCluster::contents_of({saved, 3}, 100'000), &uniform[12'345'678]);
  {
    ServerCluster servers(4, folder_);
    for (std::uint32_t shard = 0; shard < 3; ++shard)
      servers.keep(shard, {saved, shard}, size_of(shard));
    const auto [response, file] = servers.ask(3, Reserve{uniform.size()});
    append(file.get(), uniform, "write a shard");
    servers.ask(3, Publish{response.ticket, {saved, 3}, uniform.size()});
    ASSERT_EQ(servers.await(0, saved, disk), confirmed);
    EXPECT_LT(servers.ask(3, List{node_at(3)}).response.shards.at(0).size, 500'000);
    damage(file.get(), 1000);
    EXPECT_TRUE(servers.fetch(3, {saved, 3}, true) == uniform) << "from its compressed form";
    servers.evict(3);
    EXPECT_TRUE(servers.fetch(1, {saved, 3}) == uniform) << "from the other nodes";
  }
  ServerCluster servers(1, folder_);
  ASSERT_EQ(servers.ask(0, LoadFromDisk{1}).response.version, saved);
  const auto [response, file] = servers.ask(0, Fetch{{saved, 3}});
  RunningShardChecksum expected;
  expected.add(uniform);
  EXPECT_EQ(response.checksum, expected.finish());
  EXPECT_TRUE(is_intact(file.get(), response.size, response.checksum)) << "from disk";
}

RoomSettings room_for_one_small_shard() { return {.memory_max = 8192, .spill_folder = ""}; }

TEST_P(CheckpointServerTest, ANodeWithoutRoomForParityIsGoneRound) {
  ServerCluster servers(6, "", [](std::size_t node) {
    return node == 5 ? room_for_one_small_shard() : RoomSettings{};
  });
  const Version saved = version(1, 6);
  for (std::uint32_t shard = 0; shard < 6; ++shard) {
    servers.keep(shard, {saved, shard}, shard == 5 ? 5000 : size_of(shard));
  }
  ASSERT_EQ(servers.await(0, saved, memory), confirmed);
  EXPECT_THAT(servers.status(0).committed.without_parity, testing::ElementsAre(node_at(5)));
  servers.crash(5);
  servers.evict(1);
  servers.evict(5);
  EXPECT_EQ(servers.fetch(0, {saved, 5}), ServerCluster::contents_of({saved, 5}, 5000));
  EXPECT_TRUE(is_right(servers, 0, {saved, 1}));
}

TEST_P(CheckpointServerTest, WithTooFewNodesThatHaveRoomTheVersionFailsAndSaysWhy) {
  ServerCluster servers(3, "", [](std::size_t node) {
    return node == 2 ? room_for_one_small_shard() : RoomSettings{};
  });
  EXPECT_THAT(servers.ask(2, Reserve{1 << 20}).response.failure_text,
              HasSubstr("node 2 has no room for 2 MiB more"));
  save(servers, version(1, 2));
  ASSERT_EQ(servers.await(0, version(1, 2), memory), failed);
  EXPECT_THAT(servers.status(0).failure_of(version(1, 2)),
              HasSubstr("--checkpoint-memory is 8 KiB"));
}

TEST_P(CheckpointServerTest, WhatDoesNotFitInMemoryGoesToDisk) {
  ServerCluster servers(5, "", [&](std::size_t) { return RoomSettings{0, scratch_}; });
  for (std::uint32_t label = 1; label <= 2; ++label) {
    save(servers, version(label, 5));
    ASSERT_EQ(servers.await(0, version(label, 5), memory), confirmed);
  }
  servers.crash(3);
  servers.evict(0);
  servers.evict(3);
  EXPECT_TRUE(has_all(servers, 1, version(2, 5)));
  EXPECT_TRUE(fs::is_empty(scratch_)) << "the files have no names";
}

TEST_P(CheckpointServerTest, BrokenConnectionsLoseNothing) {
  ServerCluster servers(5, "");
  std::jthread resetter([&](const std::stop_token& stop) {
    for (int resets = 0; resets < 300 && !stop.stop_requested(); ++resets) {
      servers.reset_connections();
      std::this_thread::sleep_for(500us);
    }
  });
  for (std::uint32_t label = 1; label <= 20; ++label) {
    save(servers, version(label, 5));
    ASSERT_EQ(servers.await(4, version(label, 5), memory), confirmed);
  }
  servers.evict(0);
  EXPECT_TRUE(has_all(servers, 4, version(20, 5)));
}

TEST_P(CheckpointServerTest, AFlushEndsWhicheverNodeDiesDuringIt) {
  std::mt19937 random(1);
  for (std::uint32_t label = 1; label <= 20; ++label) {
    ServerCluster servers(10, folder_);
    save(servers, version(label, 10));
    ASSERT_EQ(servers.await(9, version(label, 10), memory), confirmed);
    std::this_thread::sleep_for(random() % 8000 * 1us);
    servers.evict(label % 3);
    ASSERT_EQ(servers.await(9, version(label, 10), disk), confirmed);

    // Every node of the layout has a part there, and the commit record and its count are two more.
    const Watermarks status = servers.status(9);
    EXPECT_EQ(
        std::ranges::distance(fs::directory_iterator(folder_ + "/" + name_of(status.on_disk))),
        10 - status.flushing.layout.view + 2);
  }
}

TEST_P(CheckpointServerTest, ANewJobReadsPastAnyTwoBadParts) {
  static_cast<void>(flush_to(folder_, version(1, 6)));
  const fs::path files = folder_ + "/" + name_of(flush_to(folder_, version(2, 6)));
  fs::resize_file(files / "part-0", fs::file_size(files / "part-0") / 20);
  fs::copy_file(files / "part-1", files / "part-4", fs::copy_options::overwrite_existing);

  for (const std::size_t nodes : {1, 4, 9}) {
    const std::string copy = scratch_ + "/" + std::to_string(nodes);
    fs::copy(folder_, copy, fs::copy_options::recursive);
    ServerCluster servers(nodes, copy);
    ASSERT_EQ(servers.ask(0, LoadFromDisk{1}).response.version, version(2, 6));
    EXPECT_TRUE(has_all(servers, nodes - 1, version(2, 6)));
    EXPECT_TRUE(servers.await_events("bad_copy", 2));
    EXPECT_EQ(servers.await(0, version(2, 6), memory), confirmed);
  }
}

TEST_P(CheckpointServerTest, ANewJobRebuildsTwoLostDisksFromTheOthers) {
  static_cast<void>(flush_to(scratch_ + "/disk%", version(1, 6)));
  fs::remove_all(scratch_ + "/disk0");
  fs::remove_all(scratch_ + "/disk2");
  fs::copy(scratch_ + "/disk1", scratch_ + "/fewer1", fs::copy_options::recursive);
  {
    ServerCluster servers(6, scratch_ + "/disk%");
    EXPECT_FALSE(servers.ask(0, Settle{2000}).response.version);
    ASSERT_EQ(servers.ask(3, LoadFromDisk{1}).response.version, version(1, 6));
    EXPECT_TRUE(has_all(servers, 5, version(1, 6)));
    EXPECT_EQ(servers.await(0, version(1, 6), memory), confirmed);
  }
  ServerCluster servers(6, scratch_ + "/fewer%");
  EXPECT_THAT(servers.ask(0, LoadFromDisk{1}).response.failure_text,
              HasSubstr("checkpoint 1 is lost"));
}

TEST_P(CheckpointServerTest, ARollbackRightAfterAResumeKeepsTheVersionFromDisk) {
  static_cast<void>(flush_to(folder_, version(1, 4)));
  ServerCluster servers(6, folder_);
  ASSERT_EQ(servers.ask(0, LoadFromDisk{1}).response.version, version(1, 4));
  servers.crash(1);  // Usually before the version is committed in this job.
  for (Stamp next = 2000; next < 2002; ++next) {
    servers.evict(next - 1999);
    for (const std::size_t node : {0, 5}) {
      const Response settled = servers.ask(node, Settle{next}).response;
      EXPECT_EQ(settled.version, version(1, 4));
      EXPECT_EQ(settled.failure_text, "");
    }
    EXPECT_TRUE(has_all(servers, 5, version(1, 4)));
  }
}

TEST_P(CheckpointServerTest, ARollbackReadsTheDiskWhenTooMuchIsLostInMemory) {
  ServerCluster servers(6, folder_);
  save(servers, version(1, 6));
  ASSERT_EQ(servers.await(0, version(1, 6), disk), confirmed);
  for (const std::size_t node : {0, 2, 4}) servers.crash(node);
  for (const std::size_t node : {0, 2, 4}) servers.evict(node);
  EXPECT_EQ(servers.ask(1, Settle{2000}).response.failure_text, "");
  EXPECT_TRUE(has_all(servers, 3, version(1, 6)));
}

TEST_P(CheckpointServerTest, ANodeThatSettlesAfterAnOlderVersionWasLoadedHearsOfTheLoss) {
  static_cast<void>(flush_to(folder_, version(1, 6)));
  ServerCluster servers(6, "");  // Without a folder for now, so that version 2 is never flushed.
  save(servers, version(2, 6));
  ASSERT_EQ(servers.await(0, version(2, 6), memory), confirmed);
  for (const std::size_t node : {0, 2, 4}) servers.crash(node);
  for (const std::size_t node : {0, 2, 4}) servers.evict(node);
  servers.ask(1, UseFolder{folder_, folder_});

  EXPECT_THAT(servers.ask(1, Settle{2000}).response.failure_text,
              HasSubstr("checkpoint 2 is lost"));
  ASSERT_EQ(servers.ask(3, LoadFromDisk{2000, true}).response.version, version(1, 6));
  EXPECT_THAT(servers.ask(3, Settle{2000}).response.failure_text,
              HasSubstr("checkpoint 2 is lost"));
}

TEST_P(CheckpointServerTest, AVersionThatTheJobWentBackPastNeverReturns) {
  static_cast<void>(flush_to(folder_, version(1, 6)));
  const std::string away = scratch_ + "/away";
  const std::string newer = "/" + name_of(flush_to(away, version(2, 6)));
  fs::create_directory(folder_ + newer);
  fs::copy(away + newer + "/committed", folder_ + newer);
  const auto bring_back = [&] {
    fs::copy(away, folder_, fs::copy_options::recursive | fs::copy_options::skip_existing);
  };
  {
    ServerCluster servers(6, folder_);
    ASSERT_THAT(servers.ask(0, LoadFromDisk{1}).response.failure_text,
                HasSubstr("checkpoint 2 is lost"));
    ASSERT_EQ(servers.ask(0, LoadFromDisk{2, true}).response.version, version(1, 6));
    ASSERT_EQ(servers.await(0, version(1, 6), disk), confirmed);
  }
  bring_back();
  ServerCluster servers(6, folder_);
  EXPECT_EQ(servers.ask(0, LoadFromDisk{1}).response.version, version(1, 6));
}

TEST_P(CheckpointServerTest, ALostVersionThatBecomesWholeIsNotGivenAtTheNextRollback) {
  static_cast<void>(flush_to(folder_, version(1, 6)));
  static_cast<void>(flush_to(scratch_ + "/late", version(2, 6)));
  ServerCluster servers(6, "");
  save(servers, version(2, 6));
  ASSERT_EQ(servers.await(0, version(2, 6), memory), confirmed);
  for (const std::size_t node : {0, 2, 4}) servers.crash(node);
  for (const std::size_t node : {0, 2, 4}) servers.evict(node);
  servers.ask(1, UseFolder{folder_, folder_});
  ASSERT_NE(servers.ask(1, Settle{2000}).response.failure_text, "");
  ASSERT_EQ(servers.ask(1, LoadFromDisk{2000, true}).response.version, version(1, 6));

  fs::copy(scratch_ + "/late", folder_, fs::copy_options::recursive);
  EXPECT_NE(servers.ask(1, Settle{3000}).response.failure_text, "");
  EXPECT_EQ(servers.ask(1, LoadFromDisk{3000, true}).response.version, version(1, 6));
}

TEST_P(CheckpointServerTest, AFlushWithoutItsRecordIsNotResumedAndGoesBeforeTheNextIsWritten) {
  static_cast<void>(flush_to(folder_, version(1, 4)));
  const std::string unfinished = "/" + name_of(flush_to(scratch_ + "/away", version(2, 4)));
  fs::rename(scratch_ + "/away" + unfinished, folder_ + unfinished);
  for (const char* record : {"/written-4", "/committed"}) fs::remove(folder_ + unfinished + record);

  ServerCluster servers(4, folder_);
  ASSERT_EQ(servers.ask(0, LoadFromDisk{1}).response.version, version(1, 4));
  ASSERT_EQ(servers.await(0, version(1, 4), disk), confirmed);
  EXPECT_FALSE(fs::exists(folder_ + unfinished));
}

TEST_P(CheckpointServerTest, AFolderThatCannotBeListedDoesNotBlockARestoreThatAcceptsOlder) {
  static_cast<void>(flush_to(scratch_ + "/disk%", version(1, 6)));
  fs::remove_all(scratch_ + "/disk3");
  std::ofstream(scratch_ + "/disk3") << "a file, in the way";
  ServerCluster servers(6, scratch_ + "/disk%");
  EXPECT_THAT(servers.ask(0, LoadFromDisk{1}).response.failure_text, HasSubstr("node 3: cannot"));
  EXPECT_EQ(servers.ask(0, LoadFromDisk{2, true}).response.version, version(1, 6));
}

TEST_P(CheckpointServerTest, AFolderInTheOlderFormatIsNamedAndLeftAlone) {
  const std::string older = folder_ + "/version-7.ranks-4.63.abc";
  fs::create_directories(older);
  std::ofstream(older + "/committed").close();
  EXPECT_THAT(ServerCluster(4, folder_).ask(0, LoadFromDisk{1, true, true}).response.failure_text,
              HasSubstr(older + " is in the format of an older version"));
  EXPECT_TRUE(fs::exists(older + "/committed"));
}

TEST_P(CheckpointServerTest, AFolderThatCannotBeWrittenIsReportedAndTriedAgain) {
  std::ofstream(scratch_ + "/made") << "a file, in the way";
  ServerCluster servers(4, folder_);
  save(servers, version(1, 4));
  EXPECT_EQ(servers.await(1, version(1, 4), disk), failed);
  EXPECT_EQ(servers.await(1, version(1, 4), memory), confirmed);

  fs::remove(scratch_ + "/made");
  save(servers, version(2, 4));
  EXPECT_EQ(servers.await(1, version(2, 4), disk), confirmed);
}

TEST_P(CheckpointServerTest, AWaitThatBeginsAfterAFlushHasFailedGetsATryOfItsOwn) {
  std::ofstream(scratch_ + "/made") << "a file, in the way";
  ServerCluster servers(4, folder_);
  save(servers, version(1, 4));
  const Await wait{.version = version(1, 4), .level = disk, .retries = true};
  ASSERT_EQ(servers.await(1, wait.version, disk), failed);
  const Flush first = servers.status(1).flush_failure.flush;
  EXPECT_GT(servers.ask(1, wait).response.status.flush_failure.flush, first);

  fs::remove(scratch_ + "/made");
  EXPECT_EQ(servers.ask(1, wait).response.status.state_of(wait.version, disk), confirmed);
}

TEST_P(CheckpointServerTest, AWaitAfterTheLossOfADiskEndsOnlyWithAFlushToTheOthers) {
  ServerCluster servers(6, scratch_ + "/disk%");
  save(servers, version(1, 6));
  ASSERT_EQ(servers.await(5, version(1, 6), disk), confirmed);
  for (const std::size_t node : {0, 1, 2}) {
    servers.evict(node);
    ASSERT_EQ(servers.await(5, version(1, 6), disk), confirmed);
    EXPECT_EQ(servers.status(5).parts_written.count, 5 - node);
  }
}

}  // namespace
}  // namespace tocsin::store
