#include "snapshot/files/undo/taken_files.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>
#include <ranges>

#include "snapshot/files/recording/other_names.hpp"
#include "snapshot/files/room.hpp"
#include "snapshot/files/undo/other_writers.hpp"
#include "snapshot/files/undo/reverse.hpp"

namespace tocsin::snapshot::files {
namespace {

constexpr std::string_view spare_prefix = "spare.";

// The undo removes it with the history, for its prefix.
std::string note_path(const std::string& version_folder, std::uint64_t inode) {
  return fmt::format("{}/kept.put-back.{}", version_folder, inode);
}

std::vector<std::string> find_spares(const Journal& journal, std::uint64_t inode) {
  std::vector<std::string> spares;
  for (const std::string& folder : journal.versions(0))
    std::ranges::move(Journal::files_in(folder, fmt::format("{}{}.", spare_prefix, inode)),
                      std::back_inserter(spares));
  return spares;
}

// Each node's last word on the file or folder with that inode, or with zero on all of them.
std::vector<const Usage*> last_uses(const History& history, std::uint64_t inode = 0) {
  if (!history.uses) throw Error("only an undo that reads all logs may put anything back");
  std::map<std::pair<std::string, std::uint64_t>, const Usage*> last;
  for (const auto& [log, uses] : *history.uses) {
    for (const Usage& use : uses) {
      if (use.kind != Usage::Kind::above && (inode == 0 || use.state.inode == inode))
        last[{log.first, use.state.inode}] = &use;
    }
  }
  const auto found = last | std::views::values;
  return {found.begin(), found.end()};
}

// Without a fault, the rest of what the job writes would have followed an open file. And a file
// that it opens only to add to may be a log, whose next line would have begun a new one.
bool is_finished(const History& history, const Lineage::File& file, const Status& status) {
  bool has_last_write = !file.is_written();
  for (const Usage* use : last_uses(history, file.last.inode)) {
    if (use->kind != Usage::Kind::closed) return false;
    has_last_write = has_last_write || use->state.stamp == status.stamp;
  }
  const bool has_only_grown = file.is_written() && file.first_saved == UINT64_MAX &&
                              file.bursts.front()->seen.stamp.size > 0;
  for (const Usage& use : *history.uses | std::views::values | std::views::join) {
    if (has_only_grown && use.kind == Usage::Kind::reopened && use.state.inode == file.last.inode)
      return false;
  }
  return has_last_write;
}

// A folder that has only been renamed passes on its access lists and its layout too.
void make_folder(const History& history, const std::string& folder) {
  if (reachable_status_of(folder) || Place(folder).status()) return;
  make_folder(history, parent_of(folder));
  std::optional<InodeState> old;
  for (const Usage& use : *history.uses | std::views::values | std::views::join) {
    if (use.path == folder) old = use.state;
  }
  if (!old || !status_of(parent_of(folder))) return;
  const FileId id{status_of(parent_of(folder)).value_or(Status()).id.device, old->inode};
  const std::optional<std::string> moved = find_twin(id, folder);
  if (moved && status_of(*moved).value_or(Status()).attributes == old->attributes)
    return make_folder_like(Place(*moved), Place(folder));
  make_private_folder(Place(folder).c_str());
  reverse(OldAttributes{folder, old->attributes}, Place(folder).handle().get());
}

// A folder that the job has renamed would have to come back with all that it held.
bool may_make_way_to(const Lineage& lineage, std::string path) {
  while ((path = parent_of(path)) != "/" && !status_of(path)) {
    const auto name = lineage.names().find(path);
    if (!is_absence(errno) || (name != lineage.names().end() && name->second.is_needed))
      return false;
  }
  return true;
}

// A link cannot replace a file that has come meanwhile, nor land late once the spare has gone.
void move_in(const Journal& journal, const std::string& spare, const std::string& path) {
  journal.check_fence();
  if (::link(spare.c_str(), Place(path).c_str()) == 0) ::unlink(spare.c_str());
  sync_path(parent_of(path));
}

// The inode's number may be another file's by now, so the job's writes have to be in it.
bool put_back(const Journal& journal, const History& history, const Authorship& authorship,
              const Lineage::File& file, const std::string& path, const std::string& source) {
  const std::string name = read_link(source).value_or(source);
  const Descriptor opened(open_undelegated(name, O_RDONLY | O_NOFOLLOW | O_NONBLOCK));
  const Status status = status_of(opened.get()).value_or(Status());
  const bool is_spare = is_at_or_under(name, journal.path());
  const bool is_proved = !is_spare && status.born_ns != 0 && status.born_ns == file.last.born_ns;
  if (!status.is_regular() || authorship.was_resized_by_others(file, status) ||
      (!is_spare && (status.id.inode != file.last.inode ||
                     sighting_of(status).has_other_birth_than(file.last))) ||
      (!file.is_written() && status.stamp != file.last.stamp) ||
      !is_finished(history, file, status) ||
      (!is_spare && LateWriters(journal.writers(), !journal.is_networked()).have_open(name, name)))
    return false;
  const Authorship::Verdict verdict = authorship.examine(file, opened.get(), false);
  if (verdict.is_foreign || (!is_spare && !is_proved && !verdict.unproven.empty())) return false;
  const std::string folder = file.folder_of_logs;
  const std::string copy = is_spare ? name : temporary_beside(join(folder, ""));
  if (!is_spare) {
    with_room(path, [&] {
      ::unlink(copy.c_str());
      make_copy(opened.get(), Place(copy), UINT64_MAX);
    });
  }
  const std::uint64_t inode = status_of(copy).value_or(Status()).id.inode;
  open_file(note_path(folder, inode), O_RDONLY | O_CREAT).reset();
  make_folder(history, parent_of(path));
  move_in(journal, copy, path);
  return true;
}

// After an interrupted undo, or once the working folder has been renamed, a name may well be
// vacant. A process that works in a renamed folder stays in it, and would miss what is put back.
bool may_put_back(const Journal& journal, const History& history) {
  const auto has_moved = [](const Usage* use) {
    return S_ISDIR(use->state.attributes.mode) &&
           status_of(use->path).value_or(Status()).id.inode != use->state.inode;
  };
  return history.interruptions.empty() && journal.is_at(journal.folder()) &&
         std::ranges::none_of(last_uses(history), has_moved);
}

}  // namespace

std::string spare_path(const std::string& version_folder, FileKey file) {
  return fmt::format("{}/{}{}.{}", version_folder, spare_prefix, file.inode, file.born_ns);
}

void make_spare(int file, const std::string& spare) {
  const std::string draft = temporary_beside(spare);
  try {
    make_copy(file, Place(draft), UINT64_MAX);
    checked(::rename(draft.c_str(), spare.c_str()), "make " + spare);
  } catch (const Error&) {
    ::unlink(draft.c_str());
  }
}

void put_back_folders(const Journal& journal, const History& history, const Lineage& lineage) {
  std::set<std::string> folders;
  for (const auto& [path, name] : lineage.names()) {
    const std::string folder = parent_of(path);
    const auto known = lineage.names().find(folder);
    if (name.is_sure && name.is_touched &&
        (known == lineage.names().end() || !known->second.is_made) &&
        !is_at_or_under(path, journal.folder()) && !lineage.is_ignored()(path) &&
        folders.insert(folder).second && !cached_status_of(folder) && is_absence(errno) &&
        may_make_way_to(lineage, path) && may_put_back(journal, history))
      make_folder(history, folder);
  }
}

bool put_back_files(const Journal& journal, const History& history, const Lineage& lineage,
                    const Authorship& authorship) {
  bool has_any = false;
  if (!may_put_back(journal, history)) return false;
  for (const auto& [path, name] : lineage.names()) {
    // With a second name, some of the records would be undone on another file.
    if (!name.is_needed || !name.is_sure || name.file->last.type() != S_IFREG ||
        name.file->names.size() > 1 || name.file->last.has_other_names ||
        lineage.file_with(name.file->last.inode) != name.file ||
        is_at_or_under(path, journal.folder()) || status_of(path) ||
        !may_make_way_to(lineage, path))
      continue;
    const auto put_back_from = [&](const std::string& source) {
      return put_back(journal, history, authorship, *name.file, path, source);
    };
    const Sighting& last = name.file->last;
    const auto is_its = [&](const std::string& spare) {
      return spare == spare_path(parent_of(spare), {last.inode, last.born_ns}) &&
             put_back_from(spare);
    };
    if (!std::ranges::any_of(find_spares(journal, last.inode), is_its)) {
      const FileId id{status_of(journal.path() + "/.").value_or(Status()).id.device, last.inode};
      const std::optional<std::string> moved = find_other_name(id, path, Search::again);
      if (!moved || !put_back_from(*moved)) return has_any;
    }
    has_any = true;
  }
  return has_any;
}

void put_back_unchanged(const Journal& journal, const std::string& path, std::uint64_t inode,
                        const Stamp& stamp) {
  for (const std::string& spare : find_spares(journal, inode)) {
    if (status_of(spare).value_or(Status()).stamp == stamp && status_of(parent_of(path)))
      move_in(journal, spare, path);
  }
}

bool is_put_back(const Journal& journal, std::uint64_t inode) {
  return std::ranges::any_of(journal.versions(0), [&](const std::string& folder) {
    return status_of(note_path(folder, inode)).has_value();
  });
}

}  // namespace tocsin::snapshot::files
