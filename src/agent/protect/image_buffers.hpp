#pragma once

#include <optional>
#include <vector>

#include "agent/protect/image_sizes.hpp"
#include "agent/protect/image_store.hpp"
#include "board/checkpoint_channel.hpp"

namespace tocsin::agent {

// Where one process saves itself in one checkpoint: a buffer for its image, and perhaps a still
// segment (snapshot/image/format.hpp). That is either the last version's, or a new one. Destroying
// this gives back what has not been published, and calls no more handlers.
class ImageBuffers {
 public:
  struct Forecast {
    std::uint64_t size = 0;  // Of an image with no still segment.
    ImageSizes::Record last;
    std::optional<std::uint32_t> still_shard;  // Only the world's ranks have one.
    // A new still segment moves all that follows it in the node's column, and so has all of that
    // sent again. The ranks therefore renew theirs in the same few checkpoints.
    bool may_renew_still = false;
    bool must_renew_still = false;
  };

  // Appends its shards to `shards`, for the store's plan.
  ImageBuffers(ImageStore& store, const Forecast& forecast,
               std::vector<store::PlannedShard>& shards);

  // `places` has one for each of those `shards`.
  void reserve(const std::vector<store::Place>& places, ImageStore::Handler done);
  [[nodiscard]] bool is_for_folder() const { return image_.is_for_folder; }
  [[nodiscard]] bool has_made_still() const { return rooms_[1].has_file; }
  [[nodiscard]] int image_file() const { return image_.file.get(); }

  // Completes the order to save version `stamp`, and returns the descriptors to send with it.
  [[nodiscard]] std::vector<int> prepare_order(std::uint64_t stamp,
                                               board::CheckpointMessage& order);
  // Call it once the order is sent.
  void close_keeper_sockets() { image_.keeper_socket = still_.keeper_socket = nullptr; }
  [[nodiscard]] ImageSizes::Record record_of(const ImageTally& tally, std::uint64_t memory) const;

  // These take what the process has reported, and call `done` as often as they return.
  [[nodiscard]] std::size_t borrow(
      const ImageTally& tally,
      const std::function<void(bool may_retry, const std::string& error)>& done);
  [[nodiscard]] std::size_t publish(const ImageSizes::Record& record, const store::ShardKey& key,
                                    const ImageStore::Handler& done);

 private:
  ImageStore& store_;
  ImageStore::Buffer image_;
  ImageStore::Buffer still_;  // It has no file if it is the last version's.
  std::size_t first_index_;   // Among the plan's shards.
  std::uint64_t whole_size_;
  std::uint64_t new_still_size_;
  std::uint64_t image_size_ = 0;
  store::PlannedShard still_shard_;  // Its size is 0 if there is to be none.
  std::array<board::CheckpointMessage::Room, 2> rooms_{};
  Lifetime lifetime_;
};

}  // namespace tocsin::agent
