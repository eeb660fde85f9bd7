// What a checkpoint puts on the wire, and that parity which was made from differences is right.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <thread>

#include "server_cluster.hpp"
#include "store/parity/column.hpp"

namespace tocsin::store {
namespace {

// A job with one rank on each node, whose states the test changes between versions.
class DataPathTest : public testing::Test {
 protected:
  static constexpr std::size_t blocks_per_node = 24;

  void start(std::uint32_t node_count, std::optional<std::size_t> spilling_node = {}) {
    servers_.emplace(node_count, "", [=](std::size_t node) {
      if (node == spilling_node)
        return RoomSettings{.memory_max = 8192, .spill_folder = testing::TempDir()};
      return RoomSettings{.spill_folder = "", .core_count = 1 + node % 3};
    });
    version_ = {.stamp = 1000, .label = 0, .shard_count = node_count};
    states_.clear();
    for (std::uint32_t node = 0; node < node_count; ++node)
      states_.push_back(ServerCluster::contents_of({version_, node}, blocks_per_node * block_size));
  }
  void change(std::size_t node, std::size_t block) {
    states_[node].at(block * block_size + random_() % block_size) ^= std::byte{1};
  }
  // Returns the number of blocks that crossed the wire.
  std::size_t save() {
    ++version_.stamp;
    ++version_.label;
    files_.clear();
    for (std::uint32_t node = 0; node < states_.size(); ++node)
      files_.push_back(servers_->keep(node, {version_, node}, states_[node], summary_));
    for (std::size_t node = 0; node < states_.size(); ++node)
      EXPECT_EQ(servers_->await(node, version_, StorageLevel::memory), VersionState::confirmed);
    return servers_->take_blocks_on_wire();
  }
  // Makes each state an image, whose writer has hashed all units but the first and the last.
  void add_unit_tables() {
    summary_ = wire::encode(ImageSummary{.memory = 1});
    for (Bytes& state : states_) {
      std::vector<std::uint64_t> sums;
      for (std::size_t at = checksum_unit; at + checksum_unit < state.size(); at += checksum_unit)
        sums.push_back(unit_checksum(ByteView(state).subspan(at, checksum_unit)));
      UnitTable table{1, sums.size()};
      table.own_checksum = table.compute_own_checksum(sums);
      std::byte* const end = &*(state.end() - sizeof table);
      copy_bytes(bytes_of(table), end);
      copy_bytes(std::as_bytes(std::span(sums)), end - 8 * sums.size());
    }
  }
  bool gives_intact_shard(std::size_t node, std::uint32_t number) {
    const auto [response, file] = servers_->ask(node, Fetch{{version_, number}});
    return file && is_intact(file.get(), response.size, response.checksum);
  }
  // Node 0 must not be among them.
  bool survives_loss_of(const std::vector<std::uint32_t>& nodes) {
    for (const std::uint32_t node : nodes) servers_->crash(node);
    for (const std::uint32_t node : nodes) servers_->evict(node);
    return std::ranges::all_of(nodes, [&](std::uint32_t node) {
      return servers_->fetch(0, {version_, node}) == states_[node];
    });
  }

  std::optional<ServerCluster> servers_;
  Version version_;
  std::vector<Bytes> states_;
  Bytes summary_;
  std::vector<Descriptor> files_;  // The buffers of the last version.
  std::mt19937 random_{1};
};

TEST_F(DataPathTest, EachByteCrossesTheWireOnceAndThenOneParity) {
  for (const std::uint32_t nodes : {4, 8, 14}) {
    start(nodes);
    EXPECT_EQ(save(), nodes * (blocks_per_node + blocks_per_node / (nodes - 2)));
    EXPECT_TRUE(survives_loss_of({1, 2}));
  }
}

TEST_F(DataPathTest, OnlyChangedBlocksCrossTheWire) {
  start(8);
  save();
  EXPECT_EQ(save(), 0);
  change(3, 7);
  EXPECT_EQ(save(), 2) << "its difference goes to the holder of P, and on to the holder of Q";
  for (std::size_t node = 0; node < 8; ++node) {
    for (std::size_t block = 6; block < 12; ++block) change(node, block);
  }
  EXPECT_EQ(save(), 8 * (6 + 1));
  EXPECT_TRUE(survives_loss_of({3, 6}));
}

TEST_F(DataPathTest, OnlyChangedBlocksOfACopyCrossTheWire) {
  start(2);
  EXPECT_EQ(save(), 2 * blocks_per_node);
  change(1, 5);
  EXPECT_EQ(save(), 1);
  EXPECT_TRUE(survives_loss_of({1}));
}

TEST_F(DataPathTest, StatesMayGrowShrinkAndChangeAnywhere) {
  for (const std::uint32_t nodes : {3, 5, 6}) {
    start(nodes);
    for (int round = 0; round < 4; ++round) {
      for (Bytes& state : states_) {
        if (random_() % 2 == 0)
          state.resize(state.size() - 2 * block_size + random_() % (4 * block_size), std::byte{7});
        for (int count = 0; count < 6; ++count) state[random_() % state.size()] ^= std::byte{1};
        if (random_() % 2 == 0) state.back() ^= std::byte{1};
      }
      save();
    }
    EXPECT_TRUE(survives_loss_of({1, nodes - 1}));
  }
}

TEST_F(DataPathTest, DamageToTheOlderShardsDoesNotReachTheNewParity) {
  start(6);
  save();
  change(1, 2);
  write_at(files_[1].get(), 2 * block_size, Bytes(100), "damage a shard");
  // This damage hides a change, since it gives the old block the bytes of the new.
  change(2, 9);
  write_at(files_[2].get(), 0, states_[2], "damage a shard");
  save();
  EXPECT_TRUE(survives_loss_of({1, 2}));
}

TEST_F(DataPathTest, AShardThatTheSpillDiskHasDamagedDoesNotReplaceTheVersionBefore) {
  for (const std::uint32_t nodes : {2, 6}) {
    start(nodes, 1);
    save();
    const Version next{version_.stamp + 1, version_.label + 1, nodes};
    const auto keep = [&](std::uint32_t node) {
      return servers_->keep(node, {next, node}, blocks_per_node * block_size);
    };
    const Descriptor file = keep(1);
    const auto is_hashed = [&] {
      const std::vector<ShardInfo> held = servers_->ask(1, List{.node = NodeId{1}}).response.shards;
      return std::ranges::count(held, ShardKey{next, 1}, &ShardInfo::key) > 0;
    };
    while (!is_hashed()) std::this_thread::yield();
    write_at(file.get(), 2 * block_size, Bytes(100), "damage a shard");
    for (std::uint32_t node = 0; node < nodes; ++node) {
      if (node != 1) keep(node);
    }
    ASSERT_NE(servers_->await(0, next, StorageLevel::memory), VersionState::confirmed);
    EXPECT_THAT(servers_->status(0).failure_of(next), testing::HasSubstr("has damaged it"));
    EXPECT_TRUE(servers_->fetch(0, {version_, 1}) == states_[1]);

    version_ = next;
    save();
    EXPECT_TRUE(survives_loss_of({1}));
  }
}

TEST_F(DataPathTest, DamageToAnImageIsNoticedFromTheMomentThatItsWriterHasHashedIt) {
  start(6);
  add_unit_tables();
  change(1, 7);
  save();
  EXPECT_TRUE(gives_intact_shard(0, 0));
  EXPECT_FALSE(gives_intact_shard(1, 1));
}

TEST_F(DataPathTest, AUnitTableThatIsDamagedOrMalformedIsNotUsed) {
  start(6);
  add_unit_tables();
  // The bytes of a checksum, of the first unit's number, and of the number of units.
  const std::array distances{100, 24, 17, 16, 9};
  for (std::size_t node = 0; node < distances.size(); ++node)
    *(states_[node].end() - distances[node]) ^= std::byte{2};
  save();
  for (std::uint32_t node = 0; node < 6; ++node) EXPECT_TRUE(gives_intact_shard(node, node));
  EXPECT_TRUE(survives_loss_of({1, 2}));
}

TEST_F(DataPathTest, TheVersionAfterARebuildSendsOnlyWhatHasChanged) {
  start(7);
  save();
  ASSERT_TRUE(survives_loss_of({6}));
  const auto await_parity = [&] {
    for (std::size_t node = 0; node < 6; ++node)
      servers_->ask(node, Await{.version = version_, .needs_parity = true});
  };
  await_parity();
  const Directory owners = servers_->status(0).committed.owners;
  servers_->take_blocks_on_wire();
  ++version_.stamp;
  change(6, 3);
  for (std::uint32_t number = 0; number < 7; ++number)
    servers_->keep(index_of(*owners.node_of(number)), {version_, number}, states_[number]);
  await_parity();
  EXPECT_EQ(servers_->take_blocks_on_wire(), 2);
}

TEST_F(DataPathTest, DamageToTheOlderParityDoesNotReachTheNew) {
  start(6);
  save();
  std::size_t damaged = 0;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    std::error_code closed;
    const bool is_parity =
        read_symlink(entry, closed).string().starts_with("/memfd:tocsin-checkpoint") &&
        entry.file_size() < states_[0].size();
    if (!is_parity) continue;
    write_at(std::stoi(entry.path().filename()), block_size, Bytes(100), "damage a parity");
    ++damaged;
  }
  ASSERT_EQ(damaged, 2 * 6);
  save();
  EXPECT_TRUE(survives_loss_of({1, 4}));
}

}  // namespace
}  // namespace tocsin::store
