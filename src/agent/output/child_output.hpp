#pragma once

#include <memory>
#include <span>

#include "agent/output/lines.hpp"

namespace tocsin::agent {

// A child's two streams, for as long as the forwarder has them.
//
// Passing on half of a line at a checkpoint would let other ranks' lines break into it. So that
// half is kept in the child's image, and put back when the child is restored.
struct ChildOutput {
  std::weak_ptr<LineSource> output;
  std::weak_ptr<LineSource> errors;

  // The child must be parked. A flush must follow, since this empties its pipes.
  void save_unfinished_lines(std::span<char> room) const;
  void set_stamp(std::uint64_t stamp) const;
  void withhold_unfinished_lines(bool withholds) const;
  void restore_unfinished_lines(std::span<const char> saved) const;
};

}  // namespace tocsin::agent
