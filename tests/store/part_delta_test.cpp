#include "store/part_delta.hpp"

#include <gtest/gtest.h>

#include <filesystem>
#include <fstream>
#include <random>

#include "store/folder.hpp"
#include "store/part_format.hpp"

namespace tocsin::store {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t mebibyte = 1 << 20;
constexpr std::size_t state_mebibytes = 40;

// One node, which flushes one shard again and again.
class DeltaFlush : public testing::Test {
 protected:
  DeltaFlush() { change(0, state_mebibytes); }
  ~DeltaFlush() override { fs::remove_all(path_); }

  void change(std::size_t first_mebibyte, std::size_t count) {
    constexpr std::size_t words = mebibyte / sizeof(std::uint64_t);
    std::generate_n(&state_[first_mebibyte * words], count * words, std::ref(random_));
  }

  // Returns how many whole MiB it wrote. The flush before is then removed.
  std::size_t flush() {
    const Stamp stamp = flush_.begun + 1;
    const Flush before = std::exchange(flush_, {{stamp, 1, 1}, stamp});
    const ByteView bytes = std::as_bytes(std::span(state_));
    const Shard shard{{{flush_.version, 0}, bytes.size(), checksum(bytes)},
                      buffers_.take(bytes.size())};
    shard.buffer->write(0, bytes);
    const Layout layout{.id = {0, stamp, flush_.version}, .node_count = 1};
    written_ = 0;
    folder_.write(
        flush_, {.layout = layout, .manifests = {{layout.id, NodeId{}, {shard.info}}}}, {shard},
        [] { return false; }, &last_);
    const std::size_t written = written_ / mebibyte;
    folder_.remove(before);
    EXPECT_FALSE(fs::exists(path_ / name_of(before)));
    EXPECT_TRUE(restores());
    return written;
  }

  bool restores() {
    DeltaReader part([&](PartFile which, std::uint64_t offset, std::span<std::byte> bytes) {
      folder_.read_at(flush_, NodeId{}, offset, bytes, which);
    });
    bool has_shard = false;
    const PartReader reader{.read_at = std::bind_front(&DeltaReader::read_at, &part),
                            .buffers = buffers_,
                            .on_size = [](std::uint64_t) {},
                            .on_shard =
                                [&](const Shard& shard) {
                                  has_shard = true;
                                  EXPECT_EQ(checksum(shard.bytes()),
                                            checksum(std::as_bytes(std::span(state_))));
                                },
                            .on_damage = [](const std::string&) {}};
    return reader.read(flush_, NodeId{}) && has_shard;
  }

  [[nodiscard]] fs::path file(PartFile which) const {
    return folder_.path_of(flush_, NodeId{}, which);
  }

 private:
  fs::path path_ =
      fs::temp_directory_path() / ("tocsin-delta-" + std::to_string(std::random_device()()));
  std::mt19937_64 random_;
  std::vector<std::uint64_t> state_ = std::vector<std::uint64_t>(state_mebibytes * mebibyte / 8);
  BufferPool buffers_;
  PrivateFileTable files_;
  std::uint64_t written_ = 0;
  Folder folder_{path_, files_, [this](std::uint64_t bytes) { written_ += bytes; }};
  Flush flush_;
  LastPart last_;
};

TEST_F(DeltaFlush, WritesOnlyWhatHasChanged) {
  EXPECT_EQ(flush(), 40);
  for (int round = 0; round < 2; ++round) {
    change(3, 1);
    change(20, 2);
    EXPECT_EQ(flush(), 3);
  }
}

TEST_F(DeltaFlush, ASmallConstantPartGetsABaseOfItsOwn) {
  EXPECT_EQ(flush(), 40);
  change(10, 30);
  EXPECT_EQ(flush(), 40);
  change(10, 30);
  EXPECT_EQ(flush(), 30);
  EXPECT_EQ(fs::file_size(file(PartFile::base)), 10 * mebibyte);
}

TEST_F(DeltaFlush, WhatChangedOnlyOnceJoinsTheBase) {
  EXPECT_EQ(flush(), 40);
  change(0, 10);
  EXPECT_EQ(flush(), 10);
  EXPECT_EQ(flush(), 40);
  EXPECT_EQ(flush(), 0);
}

TEST_F(DeltaFlush, ABaseThatIsCutOrGoneIsNotUsedAgain) {
  EXPECT_EQ(flush(), 40);
  EXPECT_EQ(flush(), 0);
  fs::resize_file(file(PartFile::base), mebibyte);
  EXPECT_FALSE(restores());
  EXPECT_EQ(flush(), 40);
  fs::remove(file(PartFile::base));
  EXPECT_FALSE(restores());
  EXPECT_EQ(flush(), 40);
}

TEST_F(DeltaFlush, ADamagedMapGivesNoShard) {
  EXPECT_EQ(flush(), 40);
  EXPECT_EQ(flush(), 0);
  std::fstream(file(PartFile::part)).seekp(index_offset + 1) << "damage";
  EXPECT_FALSE(restores());
}

}  // namespace
}  // namespace tocsin::store
