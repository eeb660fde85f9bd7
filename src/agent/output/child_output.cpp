#include "agent/output/child_output.hpp"

#include <algorithm>
#include <cstring>

namespace tocsin::agent {
namespace {

// Each line follows its size.
using Size = std::uint16_t;

}  // namespace

void ChildOutput::save_unfinished_lines(std::span<char> room) const {
  std::size_t size_max = room.size() - 2 * sizeof(Size);
  for (const auto& source : {output.lock(), errors.lock()}) {
    const std::string line = source ? source->unfinished_line(size_max) : "";
    const auto size = static_cast<Size>(line.size());
    std::memcpy(room.data(), &size, sizeof size);
    std::ranges::copy(line, room.begin() + sizeof size);
    room = room.subspan(sizeof size + size);
    size_max -= size;
  }
}

void ChildOutput::set_stamp(std::uint64_t stamp) const {
  for (const auto& source : {output.lock(), errors.lock()}) {
    if (source) source->set_stamp(stamp);
  }
}

void ChildOutput::withhold_unfinished_lines(bool withholds) const {
  for (const auto& source : {output.lock(), errors.lock()}) {
    if (source) source->withhold_unfinished(withholds);
  }
}

void ChildOutput::restore_unfinished_lines(std::span<const char> saved) const {
  for (const auto& source : {output.lock(), errors.lock()}) {
    Size size = 0;
    if (saved.size() < sizeof size) return;
    std::memcpy(&size, saved.data(), sizeof size);
    if (saved.size() - sizeof size < size) return;
    if (source) source->continue_line({saved.data() + sizeof size, size});
    saved = saved.subspan(sizeof size + size);
  }
}

}  // namespace tocsin::agent
