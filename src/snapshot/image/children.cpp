#include "snapshot/image/children.hpp"

#include <fcntl.h>
#include <sys/wait.h>

#include "snapshot/image/proc.hpp"
#include "snapshot/image/raw.hpp"

namespace tocsin::image {
namespace {

// Zero if the kernel does not list children.
std::uint64_t find_child() {
  NumberReader threads("/proc/self/task");
  while (const auto thread = threads.next()) {
    const raw::File file(
        raw::open(ShortText("/proc/self/task/{}/children", *thread).c_str(), O_RDONLY | O_CLOEXEC));
    std::array<char, 16> text{};
    if (raw::read(file.get(), text.data(), text.size() - 1) <= 0) continue;
    std::string_view children = text.data();
    return take_number(children);
  }
  return 0;
}

}  // namespace

MaybeObstacle check_for_children() {
  siginfo_t info{};
  if (raw::waitid(P_ALL, 0, &info, WEXITED | WNOHANG | WNOWAIT | __WALL) < 0) return std::nullopt;
  const std::uint64_t child = find_child();
  LineReader name(ShortText("/proc/{}/comm", child).c_str());
  return passing(
      "has a child process (pid {}, {}), which cannot be saved; have the program wait for it to "
      "end, or start it outside mpiexec",
      child, name.next().value_or("name unknown"));
}

}  // namespace tocsin::image
