#include "snapshot/files/undo/aside.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <cstdio>

namespace tocsin::snapshot::files {
namespace {

constexpr std::string_view entry_name = "entry";
constexpr std::string_view reservation_name = "reservation";

// NFS has no rename that refuses a taken name, but a link does. So the name is first reserved by a
// hard link to a symbolic one, which leads writers to the file. False if somebody else has it.
bool reserve(const Place& place, const Place& entry) {
  const std::string& name = entry.name();
  const std::string target = name.substr(parent_of(name).rfind('/') + 1);
  const std::string reservation = join(parent_of(entry.c_str()), reservation_name);
  std::ignore = ::symlink(target.c_str(), reservation.c_str());
  if (::link(reservation.c_str(), place.c_str()) == 0) return true;
  return !place.status() || read_link(place.c_str()) == target;
}

void move_back(const Place& entry, const Place& place, KeptFolder& kept) {
  if (::renameat2(AT_FDCWD, entry.c_str(), AT_FDCWD, place.c_str(), RENAME_NOREPLACE) == 0) return;
  if (!reserve(place, entry)) {
    const Descriptor newcomer = place.handle();
    if (!entry.status()) return;  // Another node's undo has just put the file back.
    if (newcomer && status_through(newcomer.get(), place.name()).is_regular())
      kept.keep_emptied(newcomer.get(), place.name());
  }
  if (::rename(entry.c_str(), place.c_str()) != 0 && errno != ENOENT)
    throw_system_error(fmt::format("move {} back to {}", entry.name(), place.name()));
}

bool remove_folder_of(const Place& entry, const Place& place) {
  if (*entry.c_str() == '\0' || *place.c_str() == '\0') return true;  // It has gone already.
  const std::string folder = parent_of(entry.name());
  ::unlink(join(parent_of(entry.c_str()), reservation_name).c_str());
  return ::rmdir((parent_of(place.c_str()) + folder.substr(folder.rfind('/'))).c_str()) == 0;
}

// The lost node's own calls may land between two of these.
void recover(const Transit& transit, KeptFolder& kept) {
  constexpr int tries_max = 4;
  if (transit.to.empty()) return;
  for (int tries = 0; tries < tries_max && may_be_left(transit.path); ++tries) {
    const Place entry(join(transit.path, entry_name));
    const Place place(transit.to);
    const std::optional<Status> status = entry.status();
    if (status && !status->is_regular()) return;  // It is a transit folder of another kind.
    if (status) move_back(entry, place, kept);
    if (remove_folder_of(entry, place)) return;
  }
}

}  // namespace

// The fence is checked after the mkdir, so that the folder is never used once it has been closed.
Aside::Aside(const Journal& journal, ProgressLog& progress, KeptFolder& kept,
             const std::string& path)
    : kept_(kept), place_(path) {
  const Transit transit{temporary_beside(path), path};
  progress.announce(transit);
  if (::mkdir(Place(transit.path).c_str(), S_IRWXU) != 0 && errno != EEXIST) return;
  const Place& entry = entry_.emplace(join(transit.path, entry_name));
  if (journal.is_fenced(journal.writer())) {
    remove_folder_of(entry, place_);
    journal.check_fence();
  }
  // A client that has lost the reply sends the call again, and may then get an error.
  is_moved_ = ::rename(place_.c_str(), entry.c_str()) == 0 || entry.status();
}

Aside::~Aside() {
  try {
    put_back();
  } catch (const Error&) {
    // The undo is failing already.
  }
}

void Aside::put_back() {
  if (!entry_) return;
  if (is_moved_) move_back(*entry_, place_, kept_);
  remove_folder_of(*entry_, place_);
  entry_.reset();
}

void Aside::put_back_all(const Journal& journal, KeptFolder& kept) {
  for (const std::string& log : Journal::files_in(journal.path(), "progress.")) {
    Transit last;
    LogReader(log).for_each([&](const Record& record, std::uint64_t) {
      if (const auto* transit = std::get_if<Transit>(&record.entry)) last = *transit;
    });
    recover(last, kept);
  }
}

}  // namespace tocsin::snapshot::files
