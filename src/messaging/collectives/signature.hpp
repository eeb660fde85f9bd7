// A digest of what the ranks of a collective must agree on, such as its root and its size. Every
// message and every post in shared memory carries one, and a rank takes in no data whose signature
// differs from its own. So ranks that disagree get an error, or wait for ever, and never each
// other's wrong bytes. journal/collective-signatures.md compares the alternatives.
#pragma once

#include <cstdint>

#include "messaging/engine/match_key.hpp"

namespace tocsin::messaging::collectives {

class Signature {
 public:
  Signature() = default;
  // Equal to no signature that `with` makes. A rank that has failed sends it.
  [[nodiscard]] static constexpr Signature spoiled() { return Signature(prime); }

  // A polynomial hash. If two ranks differ in one number alone, their signatures are equal only if
  // the difference is a multiple of 16,777,213.
  [[nodiscard]] constexpr Signature with(std::uint64_t number) const {
    constexpr std::uint64_t base = 10'368'889;
    return Signature(static_cast<std::uint32_t>((value_ * base + number + 1) % prime));
  }
  [[nodiscard]] constexpr std::uint32_t value() const { return value_; }

  bool operator==(const Signature&) const = default;

 private:
  static constexpr std::uint32_t prime = (1U << signature_bits) - 3;

  explicit constexpr Signature(std::uint32_t value) : value_(value) {}

  std::uint32_t value_ = 0;
};

}  // namespace tocsin::messaging::collectives
