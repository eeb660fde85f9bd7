#include "snapshot/files/journal/journal_folder.hpp"

#include <fcntl.h>

#include <algorithm>
#include <array>
#include <cstdlib>

#include "base/error.hpp"
#include "snapshot/files/journal/left_folders.hpp"
#include "snapshot/files/stale_handles.hpp"

namespace tocsin::snapshot::files {
namespace {

constexpr mode_t open_to_others = S_IRWXG | S_IRWXO;

constexpr std::string_view label_prefix = "name.";

// journal.hpp says what these are.
bool belongs_to_journal(std::string_view entry) {
  constexpr auto kinds = std::to_array<std::string_view>(
      {"absent", "active",   "awaited", "awake",   "batch",   "begun",   "claim",  "clock",
       "ctimes", "disks",    "draft",   "earlier", "held",    "home",    "latest", "left",
       "links",  "listed",   "locks",   "logged",  "made",    "mapped",  "name",   "nameless",
       "oldest", "orders",   "origin",  "other",   "parted",  "passage", "paths",  "place",
       "probe",  "progress", "reads",   "removed", "renamed", "run",     "saved",  "shared",
       "staged", "stopped",  "used",    "waived",  "writer",  "written"});
  return std::ranges::count(kinds, entry.substr(0, entry.find('.'))) > 0 ||
         entry.find_first_not_of("0123456789") == entry.npos;
}

void remove_entry(const std::string& path) {
  if (::unlink(path.c_str()) != 0 && errno == EISDIR) remove_folder(path);
}

}  // namespace

std::optional<JournalFolder> JournalFolder::open_private(std::string name) {
  Descriptor handle(::open(name.c_str(), O_PATH | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC));
  if (!handle) {
    if (errno != ELOOP && errno != EACCES && !has_failed_as_removed(name))
      throw_system_error("open " + name);
    return std::nullopt;
  }
  JournalFolder folder(std::move(name), std::move(handle));
  if (!folder.is_private()) return std::nullopt;
  return folder;
}

std::optional<JournalFolder> JournalFolder::open(std::string name) {
  std::optional<JournalFolder> folder = open_private(std::move(name));
  return folder && folder->has_label() ? std::move(folder) : std::nullopt;
}

std::optional<JournalFolder> JournalFolder::make(std::string name) {
  make_private_folder(name);
  std::optional<JournalFolder> folder = open_private(std::move(name));
  // In this order, since another node may be making it too.
  if (!folder || (!folder->is_empty() && !folder->has_label())) return std::nullopt;
  open_file(folder->path(folder->label()), O_RDONLY | O_CREAT).reset();
  return folder;
}

bool JournalFolder::is_private() const {
  const std::optional<Status> status = status_of(handle_.get());
  if (!status) return false;
  const Attributes& found = status->attributes;
  const bool is_closed = (found.mode & open_to_others) == 0;
  if (found.owner == ::geteuid() && is_closed) return true;
  if (!is_networked(path())) return false;

  // A file server may map our user id, or keep no modes. A new private file shows what it does.
  std::string probe_path = path("probe.XXXXXX");
  Descriptor probe(::mkostemp(probe_path.data(), O_CLOEXEC));
  if (!probe) return false;
  const std::optional<Status> made = status_of(probe.get());
  probe.reset();
  ::unlink(probe_path.c_str());
  return made && made->attributes.owner == found.owner &&
         (is_closed || (made->attributes.mode & open_to_others) != 0);
}

bool JournalFolder::is_empty() const {
  const auto is_probe = [](std::string_view entry) { return entry.starts_with("probe."); };
  return std::ranges::all_of(list_folder(path()), is_probe);
}

std::string JournalFolder::label() const {
  return std::string(label_prefix) + name_.substr(name_.rfind('/') + 1);
}

bool JournalFolder::has_label() const { return look_up(path(label())).has_value(); }

bool JournalFolder::is_at(const std::string& place) const {
  const std::optional<Status> there = status_of(place);
  return there && there->id == status_of(handle_.get()).value_or(Status{}).id;
}

std::string JournalFolder::reach(const std::string& named) const {
  return is_at_or_under(named, name_) ? path() + named.substr(name_.size()) : named;
}

std::string JournalFolder::name_of(const std::string& reached) const {
  return is_at_or_under(reached, path()) ? name_ + reached.substr(path().size()) : reached;
}

void JournalFolder::remove() const {
  std::vector<std::string> entries = list_folder(path());
  // What is left by a removal that is cut short must still count as a journal.
  std::ranges::partition(entries, [this](const std::string& entry) { return entry != label(); });
  for (const std::string& entry : entries) {
    if (entry == left_folders_entry) settle_left_folders(path(entry));
    if (belongs_to_journal(entry)) remove_entry(path(entry));
  }
  ::rmdir(read_link(path()).value_or(name_).c_str());  // Somebody may have renamed it.
}

void remove_folder(const std::string& folder) {
  for (const std::string& name : list_folder(folder)) remove_entry(join(folder, name));
  ::rmdir(folder.c_str());
}

}  // namespace tocsin::snapshot::files
