#pragma once

#include <cstdint>
#include <iterator>
#include <random>

#include "base/time.hpp"

namespace tocsin::sim {

// The standard distributions differ between libraries, so a seed would not replay everywhere.
class Random {
 public:
  explicit Random(std::uint64_t seed) : engine_(seed) {}

  std::uint64_t bits() { return engine_(); }
  std::uint64_t below(std::uint64_t limit) { return bits() % limit; }
  // Both ends included.
  std::uint64_t between(std::uint64_t low, std::uint64_t high) {
    return low + below(high - low + 1);
  }
  Duration up_to(Duration limit) { return Duration(between(0, limit.count())); }
  bool chance(double probability) {
    return probability > 0 && static_cast<double>(bits() >> 11) * 0x1p-53 < probability;
  }

  template <typename Range>
  auto pick(const Range& items) {
    return *std::next(std::begin(items), below(std::size(items)));
  }
  template <typename T>
  T pick(std::initializer_list<T> items) {
    return items.begin()[below(items.size())];
  }

 private:
  std::mt19937_64 engine_;
};

}  // namespace tocsin::sim
