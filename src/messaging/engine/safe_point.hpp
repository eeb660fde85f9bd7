#pragma once

#include <optional>
#include <vector>

#include "board/messages.hpp"
#include "messaging/engine/engine.hpp"

namespace tocsin::messaging {

// Holds an engine still, so that an image of its process can be taken and later restored.
//
// Nothing is drained. Requests, half-done schedules and unexpected messages are just memory, and a
// link keeps each frame until it is acknowledged. So the images of all processes are consistent if
// there is a moment at which all are at a safe point, and a restore looks like broken connections.
class SafePoint final : private Observer {
 public:
  // Takes the library's lock as soon as every other thread is outside the library or waiting in it.
  explicit SafePoint(Engine& engine);
  // Lets them go on. If it throws, the process cannot.
  void leave();

  // Asks the agent where a restore is to put each of `SharedRegion::all()`, in that order. Every
  // other reply that is due has been read when this returns.
  [[nodiscard]] std::vector<board::RegionPlace> place_regions();
  // The library's descriptors, which the image must leave out.
  [[nodiscard]] std::vector<int> descriptors() const;
  // The memory of network devices, which the image must leave out too.
  [[nodiscard]] auto device_mappings() const { return engine_.links_->device_mappings(); }

  // Roughly when a thread was last in the engine.
  [[nodiscard]] Instant last_activity() const { return engine_.last_tick_; }

  // In a restored process, before any thread of the job resumes. It does not allocate.
  void renew_identity() { engine_.links_->renew_identity(); }
  // In a restored process, once it may allocate. `channel` leads to the new agent.
  void reattach(Descriptor channel);

 private:
  void on_reply(board::ChannelMessage<board::AgentReply>& reply) override;

  Engine& engine_;
  std::optional<board::RegionsPlaced> placed_;
};

}  // namespace tocsin::messaging
