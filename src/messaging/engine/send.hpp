#pragma once

#include <cstdint>

#include "base/intrusive_list.hpp"
#include "base/wire.hpp"
#include "messaging/engine/address.hpp"
#include "messaging/engine/frame.hpp"
#include "messaging/engine/request.hpp"

namespace tocsin::messaging {

class Context;
class Peer;

// The first three differ only in the size from which a receiver on this node fetches the bytes.
enum class SendMode : std::uint8_t {
  standard,
  fresh,        // They were only just written, and are slow to fetch from this core's cache.
  one_of_many,  // Copies for many receivers at once would crowd the cache.
  synchronous,  // Not done until a receive has matched it.
};

// Sends contiguous bytes. When it is done they have left this process, which may go on computing.
// If it is destroyed sooner, its receive never succeeds: it waits for a revoke or a death.
class Send : public Request, public Listed<Send> {
 public:
  Send() = default;
  ~Send() override;

  // It may be done on return, and may be started again whenever it is done.
  void start(Context& context, const Address& to, ByteView data,
             SendMode mode = SendMode::standard);
  void cancel() override;
  // Whether it is held up because the agents have yet to link this process with the receiver.
  [[nodiscard]] bool awaits_first_contact() const;

 private:
  friend class Peer;

  Peer* peer_ = nullptr;  // Set while it is under way.
  Frame envelope_;
  ByteView unsent_;
  transport::Link::Mark mark_ = 0;  // Of the last frame that the link took.
  SendMode mode_ = SendMode::standard;
  bool lent_ = false;
};

}  // namespace tocsin::messaging
