#include "agent/children/inherited_files.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>

#include "base/error.hpp"
#include "base/inherited_description.hpp"

namespace tocsin::agent {
namespace {

off_t offset_of(int descriptor) { return ::lseek(descriptor, 0, SEEK_CUR); }

// Status flags belong to the description, and this one means nothing for a regular file.
bool have_same_description(int first, int second) {
  const int flags = ::fcntl(first, F_GETFL);
  const int before = ::fcntl(second, F_GETFL);
  ::fcntl(first, F_SETFL, flags ^ O_NONBLOCK);
  const bool has_changed = ::fcntl(second, F_GETFL) != before;
  ::fcntl(first, F_SETFL, flags);
  return has_changed;
}

bool holds_lock(int descriptor) {
  std::ifstream lines(fmt::format("/proc/self/fdinfo/{}", descriptor));
  for (std::string line; std::getline(lines, line);) {
    if (line.starts_with("lock:")) return true;
  }
  return false;
}

// A description that holds a lock, as after `flock FILE mpiexec`, has no substitute. Neither has
// one that only the caller had the right to open.
Descriptor reopen_or_duplicate(int descriptor, int flags) {
  const std::string link = fmt::format("/proc/self/fd/{}", descriptor);
  Descriptor again;
  if (!holds_lock(descriptor)) again.reset(::open(link.c_str(), (flags & ~O_NOFOLLOW) | O_CLOEXEC));
  if (!again) again.reset(checked(::fcntl(descriptor, F_DUPFD_CLOEXEC, 0), "keep an input open"));
  return again;
}

}  // namespace

bool InheritedFiles::File::is_read_only() const { return (flags & O_ACCMODE) == O_RDONLY; }

bool InheritedFiles::File::is_written_at_end() const {
  return !is_read_only() && ((flags & O_APPEND) != 0 || offset >= status.st_size);
}

bool InheritedFiles::File::is_input() const {
  struct stat now {};
  return is_read_only() || (!is_written_at_end() && ::fstat(descriptor(), &now) == 0 &&
                            now.st_mtim.tv_sec == status.st_mtim.tv_sec &&
                            now.st_mtim.tv_nsec == status.st_mtim.tv_nsec);
}

InheritedFiles::InheritedFiles(std::span<const int> descriptors, bool is_protected)
    : is_protected_(is_protected) {
  for (const int number : descriptors) {
    File file{.numbers = {number}, .flags = ::fcntl(number, F_GETFL)};
    if (::fstat(number, &file.status) < 0 || !S_ISREG(file.status.st_mode)) continue;
    file.offset = offset_of(number);  // After the size, since the caller may be writing.
    if (file.offset < 0) continue;
    if (is_protected) mark_as_inherited(number);
    const auto same = std::ranges::find_if(files_, [&](const File& other) {
      return other.status.st_ino == file.status.st_ino &&
             have_same_description(other.descriptor(), number);
    });
    same != files_.end() ? same->numbers.push_back(number) : files_.push_back(file);
  }
  if (files_.empty()) return;
  uses_ = Mapping::shared_with_children(files_.size() * sizeof(Use));
  if (!uses_) throw_system_error("map memory");
  for (std::size_t index = 0; index < files_.size(); ++index)
    files_[index].use = new (&uses_.bytes()[index * sizeof(Use)]) Use;
}

void InheritedFiles::renew(Generation generation) const {
  is_renewed_ = true;
  shared_.forget_before(generation);
  for (const File& file : files_) {
    if (!file.is_written_at_end()) renew(file, generation);
  }
}

void InheritedFiles::renew(const File& file, Generation generation) const {
  const Descriptor renewed = shared_.find_or_add({generation, file.key()}, [&] {
    file.use->note(offset_of(file.descriptor()));
    Descriptor again = reopen_or_duplicate(file.descriptor(), file.flags);
    if (is_protected_) mark_as_inherited(again.get());
    const off_t wanted =
        !is_protected_ && file.is_input() ? file.offset : offset_of(file.descriptor());
    if (offset_of(again.get()) != wanted) ::lseek(again.get(), wanted, SEEK_SET);
    file.use->given = is_protected_ ? -1 : wanted;
    return again;
  });
  if (!renewed) return;
  for (const int number : file.numbers) checked(::dup2(renewed.get(), number), "renew an input");
}

// An output that has kept what was added to it is not the ranks' alone, as after `>log 3>&1`.
void InheritedFiles::rewind() const {
  for (const File& file : files_) {
    if (offset_of(file.descriptor()) == file.offset) continue;
    struct stat now {};
    if (file.is_read_only() ||
        (::fstat(file.descriptor(), &now) == 0 && now.st_size == file.status.st_size)) {
      ::lseek(file.descriptor(), file.offset, SEEK_SET);
    }
  }
  note_restored();
}

void InheritedFiles::note_restored() const {
  if (!is_renewed_) return;
  for (const File& file : files_) file.use->given = offset_of(file.descriptor());
}

void InheritedFiles::hand_back() const {
  for (const auto& [name, renewed] : shared_.take_all()) {
    const auto file = std::ranges::find(files_, name.key, &File::key);
    const off_t reached = offset_of(renewed.get());
    if (file == files_.end()) continue;
    // It may be behind, since a lost attempt has not given back what it had read ahead.
    file->use->note(reached);
    if (file->use->has_moved || reached > offset_of(file->descriptor()))
      ::lseek(file->descriptor(), reached, SEEK_SET);
  }
}

}  // namespace tocsin::agent
