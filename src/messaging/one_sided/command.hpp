// The protocol between an origin and a target that do not share the window's memory.
//
// The origin sends batches of commands. The target carries them out strictly in order, and some
// have a reply. So a reply also confirms every earlier command, and accumulates are ordered.
//
//   commands_tag  A batch. Each Command is followed by its layout and its data, if it has them.
//   data_tag      The data of one command, if that is too long for a batch.
//   reply_tag     What an access has fetched. It is empty for a lock or a flush.
#pragma once

#include <cstddef>
#include <cstdint>

#include "messaging/datatypes/float_modes.hpp"
#include "messaging/one_sided/window.hpp"

namespace tocsin::messaging::one_sided {

// Every part of a batch is padded to this, so that a reduction can read its data in place.
inline constexpr std::size_t batch_alignment = alignof(std::max_align_t);
[[nodiscard]] constexpr std::size_t padded(std::size_t size) {
  return (size + batch_alignment - 1) / batch_alignment * batch_alignment;
}

// The target stages one command's data at a time. Longer contiguous accesses are cut into pieces of
// this size, which is a multiple of every element's, and stays in the cache.
inline constexpr std::size_t piece_size = std::size_t{512} << 10;

struct Command {
  enum class Kind : std::uint8_t { access, lock, unlock, flush };
  static constexpr std::size_t inline_data_max = std::size_t{16} << 10;

  Kind kind = Kind::access;
  LockMode lock_mode = LockMode::none;
  Update update;
  bool fetches = false;
  bool is_atomic = false;
  // The target's datatype is either `element`, or the last layout that this origin has sent.
  bool has_derived_type = false;
  Predefined element = Predefined::byte;
  FloatModes float_modes;  // The origin's, for a reduction.
  std::uint64_t address = 0;
  std::uint64_t count = 0;
  std::uint64_t data_size = 0;
  std::uint64_t layout_size = 0;

  [[nodiscard]] bool has_inline_data() const { return data_size <= inline_data_max; }
};

}  // namespace tocsin::messaging::one_sided
