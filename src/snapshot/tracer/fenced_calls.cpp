#include "snapshot/tracer/fenced_calls.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include <cstdio>
#include <random>

#include "base/overloaded.hpp"
#include "snapshot/files/journal/names.hpp"
#include "snapshot/files/undo/kept_folder.hpp"
#include "snapshot/files/undo/other_writers.hpp"
#include "snapshot/tracer/reopenings.hpp"

namespace tocsin::snapshot::files {
namespace {

// The client gives such a file a hidden name before it loses its own, by a call that has no fence.
bool is_open_here(const std::string& path) {
  const Holders holders = find_holders(path, {});
  return holders.in_job || holders.outside;
}

// A client that has lost the reply sends the call again, and may then get an error.
bool move(const std::string& from, const std::string& to) {
  return ::rename(from.c_str(), to.c_str()) == 0 ||
         (errno == ENOENT && !status_of(from) && status_of(to));
}

}  // namespace

std::optional<FencedCall> FencedCall::plan(const change::Change& change, const Recorder::Call& call,
                                           const Tracee& caller, Recorder& recorder) {
  if (call.journal == nullptr || !call.journal->is_networked()) return std::nullopt;
  FencedCall fenced(*call.journal, call.number);
  // O_ASYNC asks Lustre for a file that has no layout yet.
  const auto* creation = call.found || call.written ? nullptr : std::get_if<change::Open>(&change);
  fenced.has_offer_ = creation != nullptr && (creation->flags & O_ASYNC) == 0 &&
                      KeptFolder(*call.journal).has_offer(creation->file);
  if (!fenced.has_offer_ && !recorder.journals().has_other_hosts()) return std::nullopt;
  const Overloaded prepare{
      [&](const change::Open& open) { return fenced.prepare(open, call, caller.thread()); },
      [&](const change::Truncate& cut) {
        return fenced.prepare_cut(Kind::truncates, cut.file, cut.size);
      },
      [&](const change::Remove& remove) { return fenced.prepare(remove); },
      [&](const change::Rename& rename) { return fenced.prepare(rename, recorder); },
      [](const auto&) { return false; },
  };
  if (!caller.has_our_rights() || !std::visit(prepare, change)) return std::nullopt;
  call.journal->make_passage();
  call.journal->append(
      Transit{fenced.kind_ == Kind::creates ? fenced.other_ : std::to_string(call.number),
              fenced.kind_ == Kind::renames ? fenced.path_ : ""},
      call.number);
  return fenced;
}

bool FencedCall::prepare(const change::Open& open, const Recorder::Call& call, pid_t thread) {
  const std::optional<mode_t> mode = mode_in_open(thread);
  if (!mode) return false;
  if (call.written) return prepare_cut(Kind::empties, open.file, 0);
  kind_ = Kind::creates;
  path_ = open.file;
  other_ = join(parent_of(path_), fmt::format("{}draft.{}.{}.{:x}", journal_prefix,
                                              journal_->writer(), number_, std::random_device()()));
  mode_ = *mode & ALLPERMS;
  umask_ = std::strtoul(proc_field(thread, "status", "Umask").c_str(), nullptr, 8);
  // Only the call that makes a file may open it against its mode.
  constexpr mode_t access = S_IRUSR | S_IWUSR;
  return !call.found && (mode_ & ~umask_ & access) == access && (umask_ & S_IXUSR) == 0;
}

bool FencedCall::prepare_cut(Kind kind, const std::string& path, std::uint64_t size) {
  kind_ = kind;
  path_ = path;
  size_ = size;
  file_.reset(open_undelegated(path, O_WRONLY | O_NOFOLLOW | O_NONBLOCK));
  return static_cast<bool>(file_);
}

bool FencedCall::prepare(const change::Remove& remove) {
  kind_ = Kind::removes;
  path_ = remove.path;
  const std::optional<Status> status = status_of(path_);
  return remove.is_plain && status && !status->is_folder() && !is_open_here(path_);
}

// If the whole job is killed between the two renames, the file stays in the journal. So only one
// that no checkpoint stands on may pass through there.
bool FencedCall::prepare(const change::Rename& rename, Recorder& recorder) {
  kind_ = Kind::renames;
  path_ = rename.path;
  other_ = rename.to;
  return rename.is_plain && recorder.contents().has_made(status_of(path_).value_or(Status()).id) &&
         (!status_of(other_) || !is_open_here(other_));
}

bool FencedCall::start() {
  if (take_steps() || is_outdated_) return true;
  journal_->append(CallStart{path_}, number_);
  journal_->commit();
  return false;
}

bool FencedCall::take_steps() {
  switch (kind_) {
    case Kind::creates:
      return create();
    case Kind::truncates:
      return ::ftruncate(file_.get(), static_cast<off_t>(size_)) == 0;
    case Kind::removes:
      return remove();
    case Kind::renames:
      return rename();
    case Kind::empties:
      break;  // Not before the program's call has succeeded.
  }
  return true;
}

void FencedCall::after_open(bool has_succeeded) {
  const Descriptor file = std::move(file_);
  with_room(path_, [&] {
    if (kind_ == Kind::empties && has_succeeded)
      checked(::ftruncate(file.get(), 0), "empty " + path_);
    if (kind_ == Kind::creates && !has_succeeded && !remove() && look_up(path_)) {
      journal_->check_fence();
      throw_system_error("remove " + path_);
    }
  });
}

std::string FencedCall::entry() const {
  return join(journal_->passage_of(journal_->writer()), std::to_string(number_));
}

// Unlike `open`, `mknod` leaves Lustre's layout for the program to choose. But on NFS an exclusive
// creation costs three more calls, and no other user can foresee the draft's name. The kernel
// applies the umask only if the folder has no default access control list.
bool FencedCall::create() {
  const mode_t own_umask = ::umask(umask_);
  constexpr int flags = O_WRONLY | O_CREAT | O_NOFOLLOW | O_CLOEXEC;
  const bool has_draft = journal_->caching() == Caching::nfs
                             ? static_cast<bool>(Descriptor(::open(other_.c_str(), flags, mode_)))
                             : ::mknod(other_.c_str(), S_IFREG | mode_, 0) == 0;
  ::umask(own_umask);
  if (has_draft && has_offer_) KeptFolder(*journal_).take_offer(path_, other_);
  const bool is_made = has_draft && !journal_->is_fenced(journal_->writer()) &&
                       (::link(other_.c_str(), path_.c_str()) == 0 ||
                        status_of(other_).value_or(Status()).links > 1);
  ::unlink(other_.c_str());
  is_outdated_ = has_draft && !is_made && status_of(path_).value_or(Status()).is_regular();
  return is_made;
}

bool FencedCall::remove() const {
  if (!move(path_, entry())) return false;
  ::unlink(entry().c_str());
  return true;
}

bool FencedCall::rename() const {
  if (!move(path_, entry())) return false;
  if (::rename(entry().c_str(), other_.c_str()) == 0) return true;
  journal_->check_fence();
  if (!look_up(entry())) return true;
  with_room(path_, [&] { checked(::rename(entry().c_str(), path_.c_str()), "restore " + path_); });
  return false;
}

}  // namespace tocsin::snapshot::files
