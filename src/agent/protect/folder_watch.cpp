#include "agent/protect/folder_watch.hpp"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>

#include "base/mark_file.hpp"
#include "snapshot/files/journal/journal.hpp"
#include "snapshot/files/journal/names.hpp"
#include "snapshot/files/journal/run_marks.hpp"
#include "store/disk/lock_files.hpp"
#include "store/files.hpp"

namespace tocsin::agent {
namespace {

namespace files = snapshot::files;

constexpr std::string_view link_prefix = "held";

std::string link_to(const std::string& lock) {
  return std::string(link_prefix) + lock.substr(lock.find('.', 1));
}

}  // namespace

FolderWatch::FolderWatch(const ProtectSettings& settings, JobId job, NodeId self)
    : folder_(settings.folder),
      route_(settings.checked_folder),
      journal_(settings.journal),
      lock_(store::lock_name(job, self)),
      link_(link_to(lock_)),
      notes_(settings.journal_notes),
      notes_prefix_(journal_note_prefix + files::job_name(job) + '.') {}

// The calling thread may have descriptors of its own, which a JournalFolder cannot use.
void FolderWatch::before_write() try {
  if (has_begun_) return;
  const Descriptor journal(
      ::open(journal_.c_str(), O_RDONLY | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC));
  const std::string lock = files::join(route_, lock_);
  struct stat found {};
  struct stat own {};
  if (::fstat(journal.get(), &found) != 0 || ::stat(lock.c_str(), &own) != 0 ||
      found.st_uid != own.st_uid)
    return;
  for (const std::string& note : notes_) {
    if (!leave_note(journal_, notes_prefix_, note)) return;
  }
  const std::string of_this_job = link_.substr(0, link_.rfind('.') + 1);
  for (const std::string& name : store::names_in(journal.get())) {
    if ((name.starts_with(link_prefix) && !name.starts_with(of_this_job)) ||
        (name.starts_with(journal_note_prefix) && !name.starts_with(notes_prefix_)))
      ::unlinkat(journal.get(), name.c_str(), 0);
  }
  if (::linkat(AT_FDCWD, lock.c_str(), journal.get(), link_.c_str(), 0) == 0)
    ::fsync(journal.get());
  has_begun_ = true;
} catch (const Error&) {
  // The next write tries again.
}

void FolderWatch::on_renewal(bool is_last) try {
  if (!has_begun_) return;
  const bool displaced = is_displaced();
  if (displaced == was_displaced_ && !is_last) return;
  const std::optional<files::JournalFolder> journal = files::JournalFolder::open(journal_);
  if (!journal) return;
  if (is_last && !displaced) ::unlink(journal->path(link_).c_str());
  const auto set_mark = displaced ? leave_mark : remove_mark;
  if (displaced != was_displaced_ && set_mark(journal->path(), files::renamed_mark))
    was_displaced_ = displaced;
} catch (const Error&) {
  // So does the next renewal.
}

// Any other error, as of a server that is away, changes nothing.
bool FolderWatch::is_displaced() const {
  struct stat found {};
  struct stat held {};
  std::ignore = files::status_of(folder_);  // An NFS client would trust its cache for a minute.
  if (::stat(folder_.c_str(), &found) != 0)
    return errno == ENOENT || errno == ENOTDIR || was_displaced_;
  if (::stat(route_.c_str(), &held) != 0)
    return errno == ENOENT || errno == ESTALE || was_displaced_;
  return found.st_dev != held.st_dev || found.st_ino != held.st_ino;
}

bool is_folder_held(const std::string& journal) {
  const std::optional<files::JournalFolder> opened = files::JournalFolder::open(journal);
  const auto has_other_name = [](const std::string& link) {
    return files::status_of(link).value_or(files::Status{}).links > 1;
  };
  return opened &&
         std::ranges::any_of(files::Journal::files_in(opened->path(), link_prefix), has_other_name);
}

}  // namespace tocsin::agent
