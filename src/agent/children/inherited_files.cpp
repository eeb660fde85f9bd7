#include "agent/children/inherited_files.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>

#include "base/error.hpp"
#include "base/inherited_description.hpp"
#include "base/lock_keeper.hpp"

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

// A substitute lacks the locks, as after `flock FILE mpiexec`, and a rank that took one again would
// wait for ever. But a restart cannot tell whether the job has moved an offset, so it must not set
// the caller's back. A lock that the caller has brought stays with the supervisor, where
// preload/kept_locks.cpp finds it.
Descriptor InheritedFiles::open_substitute(const File& file) const {
  const bool must_spare_caller = !is_protected_ && file.was_locked && file.is_input() &&
                                 offset_of(file.descriptor()) != file.offset;
  if (holds_lock(file.descriptor()) && !must_spare_caller) return {};
  const std::string link = fmt::format("/proc/self/fd/{}", file.descriptor());
  return Descriptor(::open(link.c_str(), (file.flags & ~O_NOFOLLOW) | O_CLOEXEC));
}

void InheritedFiles::File::note_if_used(off_t reached) const {
  if (use->given_offset >= 0 && (reached != use->given_offset || use->last_use != use->given_use))
    use->is_jobs = true;
}

std::vector<InheritedFiles::File> InheritedFiles::find_files(std::span<const int> descriptors) {
  std::vector<File> files;
  for (const int number : descriptors) {
    File file{.numbers = {number}, .flags = ::fcntl(number, F_GETFL)};
    if (::fstat(number, &file.status) < 0 || !S_ISREG(file.status.st_mode)) continue;
    file.offset = offset_of(number);  // After the size, since the caller may be writing.
    if (file.offset < 0) continue;
    file.was_locked = holds_lock(number);
    const auto same = std::ranges::find_if(files, [&](const File& other) {
      return other.status.st_ino == file.status.st_ino &&
             have_same_description(other.descriptor(), number);
    });
    same != files.end() ? same->numbers.push_back(number) : files.push_back(file);
  }
  return files;
}

InheritedFiles::InheritedFiles(std::span<const int> descriptors, bool is_protected)
    : is_protected_(is_protected), files_(find_files(descriptors)), uses_(files_.size()) {
  for (std::size_t index = 0; File & file : files_) {
    if (is_protected) mark_as_inherited(file.descriptor());
    file.use = &uses_.entries()[index++];
    file.use->descriptor = file.descriptor();
    file.use->file = {file.status.st_dev, file.status.st_ino};
  }
}

std::vector<int> InheritedFiles::descriptors() const {
  std::vector<int> numbers;
  for (const File& file : files_)
    numbers.insert(numbers.end(), file.numbers.begin(), file.numbers.end());
  return numbers;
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
    file.note_if_used(offset_of(file.descriptor()));
    Descriptor again = open_substitute(file);
    if (again) {
      file.use->has_substitute = true;
      if (!is_protected_ && file.was_locked) set_lock_keeper(again.get(), supervisor_);
    } else {
      again.reset(checked(::fcntl(file.descriptor(), F_DUPFD_CLOEXEC, 0), "keep an input open"));
    }
    if (is_protected_) mark_as_inherited(again.get());
    const off_t wanted =
        !is_protected_ && file.is_input() ? file.offset : offset_of(file.descriptor());
    if (offset_of(again.get()) != wanted) ::lseek(again.get(), wanted, SEEK_SET);
    file.use->given_offset = is_protected_ ? -1 : wanted;
    return again;
  });
  if (!renewed) return;
  for (const int number : file.numbers) checked(::dup2(renewed.get(), number), "renew an input");
}

// An output that has kept what was added to it is not the ranks' alone, as after `>log 3>&1`.
void InheritedFiles::rewind() const {
  for (const File& file : files_) {
    const bool is_used = file.use->last_use != image::never_used;
    if (is_used) file.use->is_jobs = true;
    if ((!is_used && !file.use->has_substitute) || offset_of(file.descriptor()) == file.offset)
      continue;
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
  for (const File& file : files_) {
    file.use->given_use = file.use->last_use.load();
    file.use->given_offset = offset_of(file.descriptor());
  }
}

bool InheritedFiles::sample_offsets() const {
  bool is_in_doubt = false;
  for (const File& file : files_) {
    if (!file.use->has_substitute || file.use->is_jobs) continue;
    file.note_if_used(offset_of(file.descriptor()));
    is_in_doubt = true;
  }
  return is_in_doubt;
}

void InheritedFiles::hand_back() const {
  for (const auto& [name, renewed] : shared_.take_all()) {
    const auto file = std::ranges::find(files_, name.key, &File::key);
    const off_t reached = offset_of(renewed.get());
    if (file == files_.end()) continue;
    // It may be behind, since a lost attempt has not given back what it had read ahead.
    file->note_if_used(reached);
    const bool may_be_used = !is_protected_ || file->use->newest_use() != image::never_used;
    if (file->use->is_jobs || (may_be_used && reached > offset_of(file->descriptor())))
      ::lseek(file->descriptor(), reached, SEEK_SET);
  }
}

}  // namespace tocsin::agent
