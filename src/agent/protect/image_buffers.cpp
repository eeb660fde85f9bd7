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

void ImageBuffers::reserve(const Plan& plan, ImageStore::Handler done) {
  const ImageSizes::Record& last = plan.last;
  if (!plan.still_shard || last.is_in_folder) return reserve_image(plan, 0, std::move(done));
  still_shard_ = *plan.still_shard;
  if (would_gain_by_new_still(last) && (plan.may_renew_still || last.tally.still == 0))
    return reserve_with_new_still(plan, std::move(done));
  if (last.tally.still == 0) return reserve_image(plan, 0, std::move(done));
  store_.keep(still_shard_, lifetime_, [=, this](ImageStore::Buffer kept) {
    still_ = std::move(kept);
    if (!still_.reservation) return reserve_with_new_still(plan, done);
    reserve_image(plan, plan.last.tally.still, done);
  });
}

void ImageBuffers::reserve_with_new_still(const Plan& plan, ImageStore::Handler done) {
  store::Reserve request = plan.whole;
  request.size = std::min(plan.last.tally.still + plan.last.tally.resting, request.size);
  if (request.size == 0) return reserve_image(plan, 0, std::move(done));
  store_.reserve(request, lifetime_, [=, this](ImageStore::Buffer reserved, const std::string&) {
    if (!reserved.is_for_folder) still_ = std::move(reserved);
    reserve_image(plan, still_.file ? request.size : 0, done);
  });
}

void ImageBuffers::reserve_image(const Plan& plan, std::uint64_t in_still,
                                 ImageStore::Handler done) {
  store::Reserve request = plan.whole;
  request.size -= std::min(in_still, request.size);
  store_.reserve(
      request, lifetime_,
      [this, done = std::move(done)](ImageStore::Buffer reserved, const std::string& error) {
        image_ = std::move(reserved);
        if (image_.is_for_folder) still_ = {};  // The ranks need that memory.
        done(error);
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
  return {memory, tally, is_kept ? still_.size - tally.still : 0, image_.is_for_folder};
}

std::size_t ImageBuffers::borrow(const ImageTally& tally,
                                 const std::function<void(bool, const std::string&)>& done) {
  const bool lends_image = rooms_[0].has_keeper_socket;
  const bool lends_still = rooms_[1].has_keeper_socket && tally.still > 0;
  if (lends_image) store_.borrow(image_, tally.end, lifetime_, done);
  if (lends_still) store_.borrow(still_, tally.still, lifetime_, done);
  return (lends_image ? 1 : 0) + (lends_still ? 1 : 0);
}

std::size_t ImageBuffers::publish(const ImageSizes::Record& record, const store::ShardKey& key,
                                  const ImageStore::Handler& done) {
  const std::uint64_t memory = std::max(record.tally.memory, record.memory);
  store_.publish(std::move(image_), key, record.tally.end, lifetime_, done,
                 wire::encode(store::ImageSummary{.memory = memory}));
  ImageStore::Buffer still = std::exchange(still_, {});
  if (record.tally.still == 0) return 1;
  Bytes summary = wire::encode(store::ImageSummary{.still_id = still.still_id});
  store_.publish(std::move(still), {key.version, still_shard_}, record.tally.still, lifetime_, done,
                 std::move(summary));
  return 2;
}

}  // namespace tocsin::agent
