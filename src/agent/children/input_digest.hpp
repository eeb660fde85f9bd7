#pragma once

#include <cstdint>
#include <tuple>

namespace tocsin::agent {

// Describes the beginning of a job's standard input, so that hosts can compare what they have.
struct InputDigest {
  // This much can be looked at while it stays in a pipe, which holds twice that.
  static constexpr std::uint64_t head_size = 32 << 10;

  std::uint64_t length = 0;
  bool is_whole = false;  // The input ends there.
  std::uint64_t checksum = 0;
  static auto fields(auto& self) { return std::tie(self.length, self.is_whole, self.checksum); }

  [[nodiscard]] bool is_of_empty_input() const { return length == 0 && is_whole; }
  // Whether it says more than the other.
  [[nodiscard]] bool extends(const InputDigest& other) const {
    return std::tie(length, is_whole) > std::tie(other.length, other.is_whole);
  }
};

}  // namespace tocsin::agent
