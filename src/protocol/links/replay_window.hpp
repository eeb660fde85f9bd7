#pragma once

#include <cstdint>

namespace tocsin::protocol {

// Admits each number at most once. One that has been overtaken by 64 others counts as lost.
class ReplayWindow {
 public:
  [[nodiscard]] bool admit(std::uint64_t number) {
    if (number > highest_) {
      seen_ = number - highest_ < width ? seen_ << (number - highest_) : 0;
      highest_ = number;
    }
    const std::uint64_t age = highest_ - number;
    if (age >= width || (seen_ >> age & 1) != 0) return false;
    seen_ |= std::uint64_t{1} << age;
    return true;
  }
  [[nodiscard]] bool would_skip(std::uint64_t number) const { return number > highest_ + 1; }

 private:
  static constexpr std::uint64_t width = 64;

  std::uint64_t highest_ = 0;
  std::uint64_t seen_ = 0;  // Bit i stands for `highest_ - i`.
};

}  // namespace tocsin::protocol
