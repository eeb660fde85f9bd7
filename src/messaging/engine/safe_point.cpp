#include "messaging/engine/safe_point.hpp"

#include <utility>

#include "transport/shared_memory/shared_region.hpp"

namespace tocsin::messaging {

using transport::SharedRegion;

SafePoint::SafePoint(Engine& engine) : engine_(engine) {
  engine.thread_gate_.seize();
  // The next board will not tell of the processes that have departed.
  if (engine.has_board_events()) engine.read_board_events();
  engine.add(*this);
  engine.links_->suspend();
}

void SafePoint::leave() {
  engine_.links_->resume();
  unlink();
  engine_.unlock();
}

std::vector<board::RegionPlace> SafePoint::place_regions() {
  board::AgentClient& agent_client = engine_.agent_client();
  const bool was_unread = agent_client.has_replies();
  const std::uint64_t replies_read = agent_client.slot().replies_read;
  // A reply that was on its way may open a link, and so add a region.
  do {
    board::PlaceRegions request;
    for (const SharedRegion& region : SharedRegion::all()) request.regions.push_back(region.id());
    agent_client.send(request);
    for (placed_.reset(); !placed_; engine_.read_replies()) agent_client.await_reply();
  } while (placed_->places.size() != SharedRegion::all().size());
  // The agent takes an emptied channel to mean that the program has called MPI.
  if (was_unread) agent_client.slot().replies_read = replies_read;
  return std::move(placed_->places);
}

void SafePoint::on_reply(board::ChannelMessage<board::AgentReply>& reply) {
  if (auto* placed = std::get_if<board::RegionsPlaced>(&reply.message))
    placed_ = std::move(*placed);
}

std::vector<int> SafePoint::descriptors() const {
  std::vector<int> descriptors = engine_.links_->descriptors();
  for (const int number : engine_.agent_client().descriptors()) descriptors.push_back(number);
  for (const SharedRegion& region : SharedRegion::all()) {
    if (region.descriptor() >= 0) descriptors.push_back(region.descriptor());
  }
  return descriptors;
}

void SafePoint::reattach(Descriptor channel) {
  engine_.agent_client().reattach(std::move(channel));
  engine_.generation_seen_ = 0;
  engine_.failures_seen_ = 0;
  engine_.next_call_note_ = engine_.last_failed_test_ = {};  // They are on the old host's clock.
  engine_.links_->reconnect();
  ++engine_.restore_count_;
  if (engine_.is_finalizing_)
    engine_.agent_client().send(board::Finalizing{.departs = engine_.departs_});
}

}  // namespace tocsin::messaging
