#include "snapshot/image/children.hpp"

#include <fcntl.h>
#include <sys/wait.h>

#include <algorithm>
#include <boost/container/static_vector.hpp>

#include "snapshot/image/old_pids.hpp"
#include "snapshot/image/proc.hpp"
#include "snapshot/image/raw.hpp"

namespace tocsin::image {
namespace {

// The rest of a family's places are left for its wrappers.
constexpr std::size_t ended_children_max = relatives_max / 2;

[[gnu::init_priority(101)]] boost::container::static_vector<pid_t, relatives_max> lasting_children;

// Calls `visit` with each child until it returns true. False if the kernel lists none.
bool find_child(const auto& visit) {
  bool has_any = false;
  NumberReader threads("/proc/self/task");
  while (const auto thread = threads.next()) {
    const raw::File file(
        raw::open(ShortText("/proc/self/task/{}/children", *thread).c_str(), O_RDONLY | O_CLOEXEC));
    std::array<char, 8 * relatives_max> text{};
    if (raw::read(file.get(), text.data(), text.size() - 1) <= 0) continue;
    has_any = true;
    for (std::string_view rest = text.data(); !rest.empty();) {
      if (visit(static_cast<pid_t>(take_number(rest)))) return true;
    }
  }
  return has_any;
}

bool has_children() {
  siginfo_t info{};
  return raw::waitid(P_ALL, 0, &info, WEXITED | WNOHANG | WNOWAIT | __WALL) == 0;
}

bool has_ended(pid_t child) {
  siginfo_t info{};
  return raw::waitid(P_PID, child, &info, WEXITED | WNOHANG | WNOWAIT) == 0 && info.si_pid != 0;
}

}  // namespace

void note_lasting_children() {
  lasting_children.clear();
  if (!has_children()) return;
  find_child([](pid_t child) {
    lasting_children.push_back(child);
    return lasting_children.size() == lasting_children.capacity();
  });
}

void renew_lasting_children() {
  for (pid_t& child : lasting_children) child = restored_pid_of(child).value_or(0);
}

MaybeObstacle check_for_children() {
  if (!has_children()) return std::nullopt;
  pid_t child = 0;
  std::size_t ended_count = 0;
  const bool is_listed = find_child([&](pid_t each) {
    if (std::ranges::count(lasting_children, each) > 0) return false;
    if (has_ended(each) && ++ended_count <= ended_children_max) return false;
    child = each;
    return true;
  });
  if (is_listed && child == 0) return std::nullopt;
  LineReader name(ShortText("/proc/{}/comm", child).c_str());
  Obstacle obstacle = passing("has a child process (pid {}, {}) that has yet to end", child,
                              name.next().value_or("name unknown"));
  obstacle.is_new_child = true;
  return obstacle;
}

}  // namespace tocsin::image
