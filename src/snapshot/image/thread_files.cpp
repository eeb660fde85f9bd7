#include "snapshot/image/thread_files.hpp"

#include <fcntl.h>

#include <algorithm>

#include "snapshot/image/proc.hpp"
#include "snapshot/image/start.hpp"

namespace tocsin::image {
namespace {

struct ThreadFile {
  int number = 0;
  int flags = 0;
  std::uint64_t position = 0;
  pid_t process = 0;
  pid_t thread = 0;  // Zero for a file of the whole process.
  std::array<char, 48> name{};
};

// Only the pages in use cost memory.
std::array<ThreadFile, 1 << 14> table;
std::size_t count = 0;

// Empty if its owner is gone.
std::optional<ShortText> new_path(const ThreadFile& file, const Thread* thread,
                                  std::span<const NewPid> relatives) {
  const char* name = file.name.data();
  if (const auto relative = std::ranges::find(relatives, file.process, &NewPid::saved);
      relative != relatives.end()) {
    const pid_t pid = relative->restored;
    return file.thread == 0 ? ShortText("/proc/./{}/{}", pid, name)
                            : ShortText("/proc/./{0}/task/{0}/{1}", pid, name);
  }
  while (thread != nullptr && thread->saved_id != file.thread) thread = thread->next;
  if (thread == nullptr) return std::nullopt;
  return ShortText("/proc/self/task/{}/{}", thread->restored_id, name);
}

}  // namespace

void forget_thread_files() { count = 0; }

bool note_thread_file(const OpenFile& file, std::string_view path) {
  ThreadFile noted{file.number, file.status_flags, file.position};
  if (count == table.size() || !take_prefix(path, "/proc/")) return false;
  noted.process = static_cast<pid_t>(take_number(path));
  if (take_prefix(path, "task/")) noted.thread = static_cast<pid_t>(take_number(path));
  const bool is_known = noted.process == start.pid
                            ? noted.thread != 0
                            : std::ranges::count(start.relatives, noted.process) > 0;
  if (!is_known || path.size() >= noted.name.size()) return false;
  path.copy(noted.name.data(), path.size());
  if ((file.descriptor_flags & FD_CLOEXEC) != 0) noted.flags |= O_CLOEXEC;
  table[count++] = noted;
  return true;
}

void reopen_thread_files(const Thread* threads, std::span<const NewPid> relatives) {
  for (const ThreadFile& file : std::span(table).first(count)) {
    const std::optional<ShortText> path = new_path(file, threads, relatives);
    const raw::File opened(path ? raw::open(path->c_str(), file.flags) : -1);
    raw::lseek(opened.get(), file.position, SEEK_SET);
    system_call(SYS_dup3, opened.get(), file.number, file.flags & O_CLOEXEC);
  }
}

}  // namespace tocsin::image
