#include "protocol/checkpoints/history.hpp"

#include <algorithm>
#include <ranges>

namespace tocsin::checkpoints {
namespace {

// Each branch that is kept began from a newer version on disk than the one before. So what a
// forgotten branch made void lies behind this many versions, all of which would have to vanish.
constexpr std::size_t branches_max = 8;

}  // namespace

History History::from_records(std::vector<Branch> records) {
  // Two branches have the same `next` if one search had to go back twice.
  std::ranges::sort(records, {},
                    [](const Branch& branch) { return std::pair(branch.next, ~branch.restored); });
  History history;
  for (const Branch& branch : records) history.add(branch);
  return history;
}

// The newer branch has the last word: its job may have run without the disks of an older one.
bool History::voids(const Version& version) const {
  for (const Branch& branch : branches | std::views::reverse) {
    if (version.stamp >= branch.next || version.stamp == branch.restored) return false;
    if (version.stamp > branch.restored) return true;
  }
  return false;
}

void History::add(const Branch& branch) {
  std::erase_if(branches, [&](const Branch& older) { return older.restored >= branch.restored; });
  if (branches.size() >= branches_max) branches.erase(branches.begin());
  branches.push_back(branch);
}

}  // namespace tocsin::checkpoints
