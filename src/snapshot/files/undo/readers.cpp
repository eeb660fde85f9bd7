#include "snapshot/files/undo/readers.hpp"

#include <fmt/format.h>
#include <sys/file.h>

#include <fstream>
#include <ranges>

#include "snapshot/files/tracee.hpp"
#include "snapshot/files/undo/lease.hpp"
#include "snapshot/files/undo/place.hpp"

namespace tocsin::snapshot::files {
namespace {

bool is_following_tail(pid_t process) {
  if (proc_field(process, "status", "Name") != "tail") return false;
  std::ifstream words(fmt::format("/proc/{}/cmdline", process));
  for (std::string word; std::getline(words, word, '\0');) {
    if (word.starts_with("--") ? word.starts_with("--f")
                               : word.starts_with('-') && word.find_first_of("fF") != word.npos)
      return true;
  }
  return false;
}

// One that reads by offset stays at position zero. On a file server `tail` polls, and so may be
// behind.
bool is_under_way(const OtherWriter& reader, const Status& file) {
  const std::string info = "fdinfo" + reader.descriptor.substr(reader.descriptor.rfind('/'));
  const auto position = std::strtoull(proc_field(reader.process, info, "pos").c_str(), nullptr, 10);
  return has_mapped(std::to_string(reader.process), file.id.inode) ||
         (position < file.stamp.size && !is_following_tail(reader.process));
}

}  // namespace

// An NFS 4 client with a delegation tells the server of no lock, until somebody opens it to write.
bool is_locked_against(int handle, bool is_exclusive) {
  const std::string way = path_through(handle);
  const Descriptor opened(
      open_undelegated(way, is_networked(way) ? O_WRONLY : O_RDONLY | O_NONBLOCK));
  const int file = opened.get();
  struct flock whole {};
  whole.l_type = is_exclusive ? F_WRLCK : F_RDLCK;
  if (::fcntl(file, F_OFD_GETLK, &whole) == 0 && whole.l_type != F_UNLCK) return true;
  return ::flock(file, (is_exclusive ? LOCK_EX : LOCK_SH) | LOCK_NB) != 0 && errno == EWOULDBLOCK;
}

bool Readers::need(const std::string& path, const Status& status, bool is_only_cut) {
  const bool is_local = !journal_.is_networked();
  const int access = is_local ? O_RDONLY | O_NONBLOCK : O_PATH;
  const Descriptor file(::open(Place(path).c_str(), access | O_NOFOLLOW | O_CLOEXEC));
  if (!file || (is_local && try_to_lease(file.get()))) return false;
  if (is_locked_against(file.get(), true)) return is_local || !is_locked_against(file.get(), false);
  if (is_local && !try_to_lease(file.get(), F_RDLCK)) return false;
  ::fcntl(file.get(), F_SETLEASE, F_UNLCK);
  if (!seen_) seen_ = find_other_writers(journal_.writers(), false);
  const auto [first, last] = seen_->equal_range(path);
  if (first == last) return is_local && !try_to_lease(file.get());
  return !is_only_cut || std::any_of(first, last, [&](const auto& each) {
    return is_under_way(each.second, status);
  });
}

}  // namespace tocsin::snapshot::files
