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
  struct Plan {
    store::Reserve whole;  // For an image with no still segment.
    ImageSizes::Record last;
    std::optional<std::uint32_t> still_shard;  // Only the world's ranks have one.
    // A new still segment moves all that follows it in the node's column, and so has all of that
    // sent again. The ranks therefore renew theirs in the same few checkpoints.
    bool may_renew_still = false;
  };

  explicit ImageBuffers(ImageStore& store) : store_(store) {}

  void reserve(const Plan& plan, ImageStore::Handler done);
  [[nodiscard]] bool is_for_folder() const { return image_.is_for_folder; }

  // Completes the order to save version `stamp`, and returns the descriptors to send with it.
  [[nodiscard]] std::vector<int> prepare_order(std::uint64_t stamp,
                                               board::CheckpointMessage& order);
  // Call it once the order is sent.
  void close_keeper_sockets() { image_.keeper_socket = still_.keeper_socket = nullptr; }
  [[nodiscard]] ImageSizes::Record record_of(const ImageTally& tally, std::uint64_t memory) const;

  // These take what the process has reported, and call `done` as often as they return.
  [[nodiscard]] std::size_t borrow(
      const ImageTally& tally,
      const std::function<void(bool must_stay_parked, const std::string& error)>& done);
  [[nodiscard]] std::size_t publish(const ImageSizes::Record& record, const store::ShardKey& key,
                                    const ImageStore::Handler& done);

 private:
  void reserve_image(const Plan& plan, std::uint64_t in_still, ImageStore::Handler done);
  void reserve_with_new_still(const Plan& plan, ImageStore::Handler done);

  ImageStore& store_;
  ImageStore::Buffer image_;
  ImageStore::Buffer still_;  // It has no file if it is the last version's.
  std::uint32_t still_shard_ = 0;
  std::array<board::CheckpointMessage::Room, 2> rooms_{};
  Lifetime lifetime_;
};

}  // namespace tocsin::agent
