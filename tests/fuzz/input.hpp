// Turns a fuzzer's bytes into values of any type that base/wire.hpp can encode.
//
// Raw bytes test a decoder, but seldom get past it. These values always do, and their numbers are
// mostly small, so that they name the nodes, views and tickets that exist; the rest are extreme.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <limits>

#include "base/error.hpp"
#include "base/wire.hpp"

namespace tocsin::fuzz {

inline constexpr std::array<std::byte, 32> secret{std::byte{7}};

// Once the bytes are used up, everything is zero or empty.
class Input {
 public:
  Input(const std::uint8_t* data, std::size_t size) : rest_(std::as_bytes(std::span(data, size))) {}

  [[nodiscard]] bool empty() const { return rest_.empty(); }
  ByteView take(std::size_t most) {
    const std::size_t size = std::min(most, rest_.size());
    return std::exchange(rest_, rest_.subspan(size)).first(size);
  }
  ByteView take_rest() { return take(rest_.size()); }
  // At most 255, whatever the limit.
  std::size_t below(std::size_t limit) {
    return empty() ? 0 : static_cast<std::size_t>(take(1)[0]) % limit;
  }

  template <typename T>
  T draw() {
    T value{};
    fill(value);
    return value;
  }

 private:
  template <typename T>
  void fill(T& value) {
    if constexpr (std::is_same_v<T, bool>) {
      value = below(2) == 1;
    } else if constexpr (std::is_enum_v<T>) {
      value = static_cast<T>(draw<std::underlying_type_t<T>>());
    } else if constexpr (std::is_integral_v<T>) {
      value = static_cast<T>(number(std::numeric_limits<T>::max()));
    } else if constexpr (!std::is_empty_v<T>) {
      std::apply([this](auto&... field) { (this->fill(field), ...); }, T::fields(value));
    }
  }
  void fill(Bytes& bytes) { fill_block(bytes); }
  void fill(std::string& text) { fill_block(text); }
  template <typename T>
  void fill(std::vector<T>& items) {
    items.resize(below(4));
    for (T& item : items) fill(item);
  }
  template <typename T, std::size_t size>
  void fill(std::array<T, size>& items) {
    for (T& item : items) fill(item);
  }
  template <typename T>
  void fill(std::optional<T>& value) {
    value = draw<bool>() ? std::optional(draw<T>()) : std::nullopt;
  }
  template <typename... Cases>
  void fill(std::variant<Cases...>& value) {
    std::size_t left = below(sizeof...(Cases));
    ((left-- == 0 ? void(value = draw<Cases>()) : void()), ...);
  }

  template <typename Block>
  void fill_block(Block& block) {
    const ByteView bytes = take(draw<std::uint8_t>());
    const auto* first = reinterpret_cast<const typename Block::value_type*>(bytes.data());
    block.assign(first, first + bytes.size());
  }

  std::uint64_t number(std::uint64_t most) {
    const std::size_t choice = below(256);
    if (choice < 128) return choice % 3;
    if (choice < 224) return choice % 16;
    if (choice < 240) return most - choice % 4;
    std::uint64_t number = 0;
    for (const std::byte part : take(1 + choice % 8)) {
      number = number << 8 | static_cast<std::uint64_t>(part);
    }
    return number;
  }

  ByteView rest_;
};

// Decodes any bytes, and checks that whatever they are taken for survives another round trip.
template <typename T>
void check_decoder(ByteView bytes) {
  const std::optional<T> value = wire::decode<T>(bytes);
  if (!value) return;
  const Bytes encoding = wire::encode(*value);
  const std::optional<T> again = wire::decode<T>(encoding);
  TOCSIN_ASSERT(encoding.size() <= bytes.size() && again && wire::encode(*again) == encoding);
}

}  // namespace tocsin::fuzz
