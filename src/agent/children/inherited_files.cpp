#include "agent/children/inherited_files.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <utility>

#include "base/error.hpp"
#include "base/inherited_description.hpp"
#include "base/lock_keeper.hpp"

namespace tocsin::agent {
namespace {

off_t offset_of(int descriptor) { return ::lseek(descriptor, 0, SEEK_CUR); }

std::string link_of(int descriptor) { return fmt::format("/proc/self/fd/{}", descriptor); }

// Status flags belong to the description, and this one means nothing for a regular file.
bool have_same_description(int first, int second) {
  const int flags = ::fcntl(first, F_GETFL);
  const int before = ::fcntl(second, F_GETFL);
  ::fcntl(first, F_SETFL, flags ^ O_NONBLOCK);
  const bool has_changed = ::fcntl(second, F_GETFL) != before;
  ::fcntl(first, F_SETFL, flags);
  return has_changed;
}

}  // namespace

std::vector<std::string> locks_held_by(int descriptor) {
  std::vector<std::string> locks;
  std::ifstream lines(fmt::format("/proc/self/fdinfo/{}", descriptor));
  for (std::string line; std::getline(lines, line);) {
    if (line.starts_with("lock:")) locks.push_back(line);
  }
  return locks;
}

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

std::string InheritedFiles::File::describe() const {
  std::error_code ignored;
  return fmt::format("{} (descriptor {})",
                     std::filesystem::read_symlink(link_of(descriptor()), ignored).string(),
                     descriptor());
}

Descriptor InheritedFiles::File::open_again() const {
  return Descriptor(::open(link_of(descriptor()).c_str(), (flags & ~O_NOFOLLOW) | O_CLOEXEC));
}

Descriptor InheritedFiles::File::duplicate() const {
  return Descriptor(checked(::fcntl(descriptor(), F_DUPFD_CLOEXEC, 0), "keep an input open"));
}

Descriptor InheritedFiles::File::open_successor() const {
  Descriptor successor = name.open(flags);
  mark_as_inherited(successor.get());
  ::lseek(successor.get(), is_written_at_end() ? 0 : offset,
          is_written_at_end() ? SEEK_END : SEEK_SET);
  use->file =
      snapshot::files::cached_status_of(successor.get()).value_or(snapshot::files::Status()).id;
  use->has_substitute = use->has_successor = true;
  return successor;
}

void InheritedFiles::File::replace_by(const Descriptor& renewed) const {
  if (!renewed) return;
  for (const int number : numbers) checked(::dup2(renewed.get(), number), "renew an input");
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
    file.name = InheritedName(number);
    // A substitute lacks the locks, as after `flock FILE mpiexec`, and a rank that took one again
    // would wait for ever. preload/kept_locks.cpp cures that for an exclusive flock alone.
    file.must_be_shared = !std::ranges::all_of(locks_held_by(number), is_exclusive_flock);
    const auto same = std::ranges::find_if(files, [&](const File& other) {
      return other.status.st_ino == file.status.st_ino &&
             have_same_description(other.descriptor(), number);
    });
    same != files.end() ? same->numbers.push_back(number) : files.push_back(std::move(file));
  }
  return files;
}

InheritedFiles::InheritedFiles(std::span<const int> descriptors,
                               std::shared_ptr<const InputSpool> input, bool is_protected,
                               bool shares_at_first)
    : is_protected_(is_protected),
      shares_at_first_(shares_at_first),
      input_(std::move(input)),
      files_(find_files(descriptors)),
      uses_(files_.size()) {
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
    file.replace_by(std::exchange(file.set_aside, {}));
    if (file.is_written_at_end()) continue;
    file.replace_by(shared_.find_or_add({generation, file.key()}, [&] {
      return is_protected_ ? open_for_rollback(file) : open_for_attempt(file, generation);
    }));
  }
}

Descriptor InheritedFiles::open_for_attempt(const File& file, Generation generation) const {
  if (generation == 0 && shares_at_first_) return file.duplicate();
  const off_t reached = offset_of(file.descriptor());
  const off_t wanted = generation == 0 || file.is_input() ? file.offset : reached;
  Descriptor substitute = file.must_be_shared ? Descriptor() : file.open_again();
  if (substitute) {
    file.use->has_substitute = true;
    set_lock_keeper(substitute.get(), supervisor_);
    ::lseek(substitute.get(), wanted, SEEK_SET);
    return substitute;
  }
  if (generation == 0 || reached == wanted) return file.duplicate();
  throw Error(fmt::format(
      "the job cannot restart: its offset in {} has moved, and may be in use by the caller of "
      "mpiexec\n"
      "  The job gets no offset of its own in a file that has a shared lock, or that it may not "
      "open. Lock another file, or close the descriptor for mpiexec.",
      file.describe()));
}

Descriptor InheritedFiles::open_for_rollback(const File& file) {
  const off_t reached = offset_of(file.descriptor());
  file.note_if_used(reached);
  file.use->given_offset = -1;
  Descriptor substitute =
      locks_held_by(file.descriptor()).empty() ? file.open_again() : Descriptor();
  if (!substitute) return file.duplicate();
  file.use->has_substitute = true;
  mark_as_inherited(substitute.get());
  ::lseek(substitute.get(), reached, SEEK_SET);
  return substitute;
}

// An output that has kept what was added to it is not the ranks' alone, as after `>log 3>&1`.
void InheritedFiles::rewind(Generation generation, const Undone& undone) const {
  input_->rewind(undone);
  for (const File& file : files_) {
    const bool is_used = file.use->last_use != image::never_used;
    if (is_used) file.use->is_jobs = true;
    // Another agent may have missed the rollback in which this one got its successor.
    if (file.name.has_left(file.descriptor(), undone) ||
        (file.use->has_successor && file.name.leads_to(file.descriptor()))) {
      file.replace_by(shared_.find_or_add({generation, file.key_of_successor()},
                                          [&] { return file.open_successor(); }));
      continue;
    }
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

// The key begins with the ranks' first machine and the descriptor's number.
Descriptor InheritedFiles::share(const SharedDescriptions::Name& name, Descriptor offered) const {
  Descriptor shared = shared_.find_or_add(name, [&] { return std::move(offered); });
  const int number = std::atoi(name.key.substr(name.key.find(' ')).c_str());
  for (const File& file : files_) {
    if (!shared || file.set_aside || std::ranges::count(file.numbers, number) == 0 ||
        file.name.path().empty() || file.name.leads_to(file.descriptor()))
      continue;
    file.set_aside = file.duplicate();
    file.replace_by(shared);
  }
  return shared;
}

void InheritedFiles::note_restored() const {
  if (!is_renewed_) return;
  for (const File& file : files_) {
    file.use->given_use = file.use->last_use.load();
    file.use->given_offset = offset_of(file.descriptor());
  }
}

void InheritedFiles::hand_back() const {
  for (const SharedDescriptions::Entry& renewed : shared_.take_all()) {
    const auto file = std::ranges::find_if(files_, [&](const File& each) {
      return renewed.name.key == each.key() || renewed.name.key == each.key_of_successor();
    });
    if (file == files_.end()) continue;
    const off_t reached = offset_of(renewed.file.get());
    is_protected_ ? hand_back_after_rollbacks(*file, reached)
                  : hand_back_after_attempts(*file, reached);
  }
}

void InheritedFiles::hand_back_after_attempts(const File& file, off_t reached) const {
  if (!file.use->has_substitute || reached == file.offset) return;
  if (offset_of(file.descriptor()) != file.offset && !shares_at_first_) {
    throw Error(fmt::format(
        "the job and its caller have both gone on in {}, so they may have used the same part of "
        "it\n"
        "  With --max-restarts the job has an offset of its own. Give it a file of its own.",
        file.describe()));
  }
  ::lseek(file.descriptor(), reached, SEEK_SET);
}

void InheritedFiles::hand_back_after_rollbacks(const File& file, off_t reached) {
  // The job may be behind the caller, since a lost attempt has not given back what it read ahead.
  file.note_if_used(reached);
  const bool is_used = file.use->newest_use() != image::never_used;
  if (file.use->is_jobs || (is_used && reached > offset_of(file.descriptor())))
    ::lseek(file.descriptor(), reached, SEEK_SET);
}

}  // namespace tocsin::agent
