// The 64-bit XXH3 of some bytes. It detects corruption, not tampering.
#pragma once

#include <cstdint>
#include <memory>

#include "base/wire.hpp"

namespace tocsin {

[[nodiscard]] std::uint64_t checksum(ByteView bytes);

// The value of `checksum`, for bytes that arrive in pieces. It takes memory only while it has some.
class RunningChecksum {
 public:
  void add(ByteView piece);
  // The checksum of all that has been added so far.
  [[nodiscard]] std::uint64_t value() const;
  // Returns the checksum of all that was added, and starts again.
  [[nodiscard]] std::uint64_t finish();

 private:
  struct State;
  struct DeleteState {
    void operator()(State* state) const;
  };

  std::unique_ptr<State, DeleteState> state_;
};

}  // namespace tocsin
