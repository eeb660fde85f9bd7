#include "snapshot/tracer/offset_sharers.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <fstream>

#include "snapshot/files/file_system.hpp"
#include "snapshot/files/tracee.hpp"

namespace tocsin::snapshot::files {

change::OffsetSharers find_offset_sharers(pid_t thread, int descriptor) {
  using enum change::OffsetSharers;
  const std::string tasks = fmt::format("/proc/{}/task", thread);
  std::vector<pid_t> relatives{std::atoi(proc_field(thread, "status", "PPid").c_str())};
  for (const std::string& task : list_folder(tasks)) {
    const pid_t other = std::atoi(task.c_str());
    if (other != thread && !proc_field(other, "status", "Name").starts_with("tocsin"))
      return threads;
    std::ifstream children(fmt::format("{}/{}/children", tasks, task));
    for (pid_t child = 0; children >> child;) relatives.push_back(child);
  }
  const auto file_of = [](const std::string& link) {
    return cached_status_of(link).value_or(Status()).id;
  };
  const FileId file = file_of(Tracee(thread, {}).descriptor(descriptor));
  // A shell's `>&3` gives the child the descriptor under another number.
  const auto has_it = [&](pid_t process) {
    return std::ranges::count(descriptors_of(process), file, file_of) > 0;
  };
  return std::ranges::any_of(relatives, has_it) ? processes : none;
}

}  // namespace tocsin::snapshot::files
