#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "client/random.hpp"

namespace history {

using Words = std::vector<std::uint64_t>;

// One step of one rank. All ranks have the same plan, so each knows what the others will do.
struct Step {
  int number;
  int rank;
  int size;
  Random plan;
};

// Sums up all that a part of the program has seen so far, in the order in which it saw it.
class Digest {
 public:
  void add(std::uint64_t word) {
    value_ = (value_ ^ word) * 0x9e3779b97f4a7c15;
    value_ ^= value_ >> 29;
  }
  void add(std::span<const std::uint64_t> words) {
    add(words.size());
    for (const std::uint64_t word : words) add(word);
  }

  [[nodiscard]] std::uint64_t value() const { return value_; }

  // Data that depends on the whole past, so that one error changes all that follows.
  [[nodiscard]] Words derive(std::size_t count, std::uint64_t salt) const {
    Words words(count);
    for (std::size_t i = 0; i < count; ++i) words[i] = (value_ + salt) * (2 * i + 1);
    return words;
  }

 private:
  std::uint64_t value_ = 1;
};

}  // namespace history
