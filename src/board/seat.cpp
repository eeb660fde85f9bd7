#include "board/seat.hpp"

#include <algorithm>

namespace tocsin::board {

void Seat::reset() {
  doorbell.finish();
  rising = false;
  on_loan = false;
  life.reset();
  wait.erase();
  for (Line& line : lines_) {
    line.group = GroupKey{};
    line.count = 0;
    line.turn = 0;
  }
  newest_ = 0;
}

void Seat::turn_to(GroupKey group) {
  auto* line = std::ranges::find_if(lines_, [&](const Line& each) { return each.group == group; });
  if (line == lines_.end()) {
    line = std::ranges::min_element(lines_, {}, &Line::turn);
    // In this order, a kill between any two stores leaves a line that claims nothing untrue.
    line->count = 0;
    line->group = group;
  }
  line->turn = lines_[newest_].turn + 1;
  newest_ = static_cast<std::uint32_t>(line - lines_.begin());
}

LastWords Seat::last_words() const {
  LastWords words;
  std::ranges::transform(lines_, words.begin(), [](const Line& line) {
    return CollectivesDone{line.group, line.count};
  });
  return words;
}

}  // namespace tocsin::board
