#include "agent/protect/image_buffers.hpp"

#include <algorithm>

#include "store/memory/image_summary.hpp"

namespace tocsin::agent {
namespace {

// A new still segment must save this much, and a 16th of the image.
constexpr std::uint64_t still_gain_min = 4 << 20;

bool would_gain_by_new_still(const ImageSizes::Record& last) {
  return last.tally.resting + last.still_waste >= std::max(still_gain_min, last.tally.end / 16);
}

}  // namespace

ImageBuffers::ImageBuffers(ImageStore& store, const Forecast& forecast,
                           std::vector<store::PlannedShard>& shards)
    : store_(store),
      first_index_(shards.size()),
      whole_size_(forecast.size),
      new_still_size_(
          std::min(forecast.last.tally.still + forecast.last.tally.resting, whole_size_)) {
  using enum store::PlannedShard::Kind;
  const std::uint64_t used = std::min(forecast.last.tally.still, whole_size_);
  const bool renews =
      (would_gain_by_new_still(forecast.last) && (forecast.may_renew_still || used == 0)) ||
      (forecast.must_renew_still && used > 0);
  if (forecast.still_shard && renews)
    still_shard_ = {new_still_size_, new_still, *forecast.still_shard};
  if (forecast.still_shard && !renews && used > 0)
    still_shard_ = {used + forecast.last.still_waste, kept_on_node, *forecast.still_shard};
  shards.push_back({whole_size_ - std::min(still_shard_.size, renews ? whole_size_ : used)});
  image_size_ = shards.back().size;
  if (still_shard_.size > 0) shards.push_back(still_shard_);
}

void ImageBuffers::reserve(const std::vector<store::Place>& places, ImageStore::Handler done) {
  const auto reserve_image = [this, place = places[first_index_], done = std::move(done)] {
    store_.reserve({image_size_, place}, lifetime_,
                   [this, done](ImageStore::Buffer reserved, const std::string& error) {
                     image_ = std::move(reserved);
                     done(error);
                   });
  };
  if (still_shard_.size == 0) return reserve_image();
  const store::Place place = places[first_index_ + 1];
  const auto make_still = [=, this] {
    store_.reserve({new_still_size_, place}, lifetime_,
                   [=, this](ImageStore::Buffer reserved, const std::string&) {
                     if (reserved.file) still_ = std::move(reserved);
                     image_size_ = whole_size_ - (still_.file ? new_still_size_ : 0);
                     reserve_image();
                   });
  };
  if (still_shard_.kind == store::PlannedShard::Kind::new_still) return make_still();
  store_.keep({still_shard_.number, place}, lifetime_, [=, this](ImageStore::Buffer kept) {
    still_ = std::move(kept);
    still_.reservation ? reserve_image() : make_still();
  });
}

std::vector<int> ImageBuffers::prepare_order(std::uint64_t stamp, board::CheckpointMessage& order) {
  if (still_.file) still_.still_id = stamp;
  std::vector<int> descriptors;
  const auto room_in = [&](const ImageStore::Buffer& buffer) -> board::CheckpointMessage::Room {
    if (buffer.file) descriptors.push_back(buffer.file.get());
    if (buffer.keeper_socket) descriptors.push_back(buffer.keeper_socket->get());
    return {buffer.size, static_cast<bool>(buffer.file), buffer.keeper_socket != nullptr};
  };
  order.rooms = rooms_ = {room_in(image_), room_in(still_)};
  order.still_id = still_.still_id;
  return descriptors;
}

ImageSizes::Record ImageBuffers::record_of(const ImageTally& tally, std::uint64_t memory) const {
  const bool is_kept = !still_.file && tally.still > 0;
  return {memory, tally, is_kept ? still_.size - tally.still : 0};
}

std::size_t ImageBuffers::borrow(const ImageTally& tally,
                                 const std::function<void(bool, const std::string&)>& done) {
  const bool lends_image = rooms_[0].has_keeper_socket;
  const bool lends_still = rooms_[1].has_keeper_socket;
  if (lends_image) store_.borrow(image_, tally.end, lifetime_, done);
  if (lends_still) store_.borrow(still_, tally.still, lifetime_, done);
  return (lends_image ? 1 : 0) + (lends_still ? 1 : 0);
}

std::size_t ImageBuffers::publish(const ImageSizes::Record& record, const store::ShardKey& key,
                                  const ImageStore::Handler& done) {
  store_.publish(std::move(image_), key, record.tally.end, lifetime_, done,
                 wire::encode(store::ImageSummary{.memory = record.tally.resident}));
  ImageStore::Buffer still = std::exchange(still_, {});
  if (record.tally.still == 0) return 1;
  Bytes summary = wire::encode(store::ImageSummary{.still_id = still.still_id});
  store_.publish(std::move(still), {key.version, still_shard_.number}, record.tally.still,
                 lifetime_, done, std::move(summary));
  return 2;
}

}  // namespace tocsin::agent
