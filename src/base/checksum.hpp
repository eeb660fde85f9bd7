// The XXH3 of some bytes. It detects corruption, not tampering.
#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <tuple>

#include "base/wire.hpp"

namespace tocsin {

[[nodiscard]] std::uint64_t checksum(ByteView bytes);

// Describes the first `size` bytes of a file.
struct Digest {
  std::uint64_t size = 0;
  std::uint64_t checksum = 0;

  static auto fields(auto& self) { return std::tie(self.size, self.checksum); }
};

// Long enough that equal hashes can be taken for equal bytes.
using WideHash = std::array<std::uint64_t, 2>;
[[nodiscard]] WideHash wide_hash(ByteView bytes, std::uint64_t seed);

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
