#include "messaging/collectives/team.hpp"

#include <algorithm>

namespace tocsin::messaging::collectives {

Tree::Tree(int self, int size, int radix) {
  int span = 1;
  for (; span < size && self % (span * radix) == 0; span *= radix) {
    const int end = std::min(size, self + span * radix);
    for (int child = self + span; child < end; child += span) {
      children.push_back({child, child, std::min(span, size - child)});
    }
  }
  mine = {self, self, std::min(span, size - self)};
  if (self != 0) parent = self - self % (span * radix);
}

Tree::Tree(Team team, int radix) : Tree(team.self, team.size(), radix) {
  mine.peer = team[mine.peer];
  if (parent) parent = team[*parent];
  for (Subtree& child : children) child.peer = team[child.peer];
}

}  // namespace tocsin::messaging::collectives
