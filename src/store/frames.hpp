// The stream between two keepers: a header, a message and a payload, over and over.
#pragma once

#include <cstdint>

#include "base/wire.hpp"

namespace tocsin::store {

// Returns all of a frame but its payload.
[[nodiscard]] Bytes encode_frame(std::uint64_t number, ByteView message,
                                 std::uint64_t payload_size);

// Takes a stream in pieces of any size. Payloads are passed on as they come, since they are large.
class FrameDecoder {
 public:
  class Sink {
   public:
    virtual void on_payload(ByteView piece) = 0;
    // After the last piece of its payload.
    virtual void on_frame(std::uint64_t number, ByteView message) = 0;

   protected:
    ~Sink() = default;
  };

  // Returns false if the stream makes no sense, after which the decoder is of no more use.
  [[nodiscard]] bool feed(ByteView input, Sink& sink);

 private:
  // Moves input to `head_` until that is at least `size` long. Returns whether it is.
  bool gather(ByteView& input, std::size_t size);

  Bytes head_;  // The header and the message.
  std::uint64_t payload_seen_ = 0;
};

}  // namespace tocsin::store
