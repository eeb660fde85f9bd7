#include "snapshot/files/journal/left_folders.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>
#include <cstdio>
#include <ranges>
#include <sstream>

#include "base/checksum.hpp"
#include "snapshot/files/journal/moved_folders.hpp"
#include "snapshot/files/journal/store_entries.hpp"
#include "snapshot/files/recording/carried_entry.hpp"
#include "snapshot/files/recording/other_names.hpp"
#include "snapshot/files/room.hpp"
#include "snapshot/files/tracee.hpp"
#include "snapshot/files/undo/other_writers.hpp"
#include "snapshot/files/undo/place.hpp"

namespace tocsin::snapshot::files {

// It is stored as the text of a symbolic link, which one call writes whole, as in
// "1 hidden 0 9206741 /scratch/results". The link's name is a hash of the path.
struct LeftFolders::Note {
  static constexpr int format = 1;
  static constexpr std::string_view visible = "visible";
  static constexpr std::string_view hidden = "hidden";    // By an undo.
  static constexpr std::string_view removed = "removed";  // Hidden by the job's own rmdir.

  std::string state;
  std::uint64_t spared_removals = 0;  // Those that undos have taken back, less the repeated ones.
  std::uint64_t traits = 0;           // See `traits_of`.
  std::string path;

  [[nodiscard]] std::string text() const {
    return fmt::format("{} {} {} {} {}", format, state, spared_removals, traits, path);
  }

  // Empty if there is none.
  [[nodiscard]] static std::optional<Note> read(const std::string& link) {
    const std::optional<std::string> text = look_up(link) ? read_link(link) : std::nullopt;
    if (!text) return std::nullopt;
    std::istringstream words(*text);
    int found_format = 0;
    Note note;
    words >> found_format >> note.state >> note.spared_removals >> note.traits >> std::ws;
    if (found_format != format || !std::getline(words, note.path, '\0'))
      throw Error(fmt::format("{} is damaged, or from another release", shown(link)));
    moved_folders().follow_file(note.path);
    return note;
  }
};

namespace {

std::vector<std::string> notes_in(const std::string& folder) {
  std::vector<std::string> links;
  for (const std::string& name : list_folder(folder)) {
    if (name.find('.') == name.npos) links.push_back(join(folder, name));  // Others are drafts.
  }
  return links;
}

bool is_folder(const std::string& path) { return look_up(path).value_or(Status()).is_folder(); }

// A hash of what a new folder inherits or gets by default, and the job may then change.
std::uint64_t traits_of(const std::string& path) {
  const Attributes found = look_up(path).value_or(Status()).attributes;
  std::vector<std::string> traits{
      fmt::format("{} {} {}", found.owner, found.group, found.mode & S_ISGID)};
  for (const std::string& name : extended_attribute_names(path))
    traits.push_back(name + '=' + extended_attribute(path, name).value_or(""));
  return checksum(wire::encode(traits));
}

// The job has already been shown the folder above without it, so that keeps its time.
bool remove_unseen(const std::string& path) {
  bool is_gone = false;
  change_name_unseen(path,
                     [&] { is_gone = ::rmdir(Place(path).c_str()) == 0 || is_absence(errno); });
  return is_gone;
}

// As `mkdtemp` makes it, for one process, unless the umask makes all folders so.
bool is_private(const Status& folder) {
  constexpr mode_t others = S_IRWXG | S_IRWXO;
  const auto umask = std::strtoul(proc_field(::getpid(), "status", "Umask").c_str(), nullptr, 8);
  return (folder.attributes.mode & others) == 0 && (umask & others) != others;
}

}  // namespace

LeftFolders& left_folders() {
  static LeftFolders folders;
  return folders;
}

bool is_hidden_from_job(const std::string& folder, std::string_view name) {
  return name.starts_with(journal_prefix) || is_hidden_by_fuse(name) ||
         is_hidden_store_entry(folder, name) ||
         (!left_folders().is_empty() && left_folders().is_hidden(join(folder, name)));
}

std::string LeftFolders::link_for(const Journal& journal, const std::string& path) const {
  if (const auto moved = moved_links_.find(path); moved != moved_links_.end()) return moved->second;
  return join(journal.path(left_folders_entry),
              fmt::format("{:016x}", checksum(std::as_bytes(std::span(path)))));
}

void LeftFolders::read_notes_of(const Journal& journal) {
  const std::string notes = journal.path(left_folders_entry);
  hidden_while_noted_.clear();
  std::set<std::string> unknown;
  if (look_up(notes)) {
    for (std::string& link : notes_in(notes)) unknown.insert(std::move(link));
  }
  std::erase_if(journals_, [&](const auto& known) {
    return known.second == &journal && unknown.erase(link_for(journal, known.first)) == 0;
  });
  for (const std::string& link : unknown) {
    const std::optional<Note> note = Note::read(link);
    if (!note) continue;
    journals_[note->path] = &journal;
    if (link != link_for(journal, note->path)) moved_links_[note->path] = link;
  }
}

std::optional<LeftFolders::Note> LeftFolders::note_of(const std::string& path) const {
  const auto known = journals_.find(path);
  return known != journals_.end() ? Note::read(link_for(*known->second, path)) : std::nullopt;
}

// Somebody may have removed the folder, or have put a file in its place.
bool LeftFolders::is_hidden(const std::string& path) const {
  const std::optional<Note> note = note_of(path);
  return note && note->state != Note::visible && is_folder(path);
}

bool LeftFolders::is_in_hidden(const std::string& path) const {
  for (std::size_t slash = path.find('/', 1); slash != path.npos;
       slash = path.find('/', slash + 1)) {
    if (is_hidden(path.substr(0, slash))) return true;
  }
  return false;
}

bool LeftFolders::is_spared(const std::string& path) const {
  const std::optional<Note> note = note_of(path);
  return note && note->state == Note::visible && is_folder(path);
}

// A folder comes before what is in it.
std::vector<std::string> LeftFolders::paths_at_or_under(const std::string& path) const {
  std::vector<std::string> paths;
  if (journals_.contains(path)) paths.push_back(path);
  for (auto each = journals_.lower_bound(path + '/');
       each != journals_.end() && is_at_or_under(each->first, path); ++each) {
    paths.push_back(each->first);
  }
  return paths;
}

bool LeftFolders::has_any_at_or_under(const std::string& path) const {
  return std::ranges::any_of(paths_at_or_under(path),
                             [this](const std::string& each) { return note_of(each).has_value(); });
}

bool LeftFolders::holds_only_hidden(const std::string& folder) const {
  return ::access(folder.c_str(), R_OK) == 0 &&
         std::ranges::all_of(list_folder(folder), [&](const std::string& name) {
           return is_hidden(join(folder, name));
         });
}

std::uint64_t LeftFolders::count_hidden_in(FileId folder) {
  std::map<std::string, bool> is_that_folder;
  std::map<const Journal*, std::set<std::string>> listed;
  std::uint64_t count = 0;
  for (const auto& [path, journal] : journals_) {
    const auto [parent, is_new_parent] = is_that_folder.try_emplace(parent_of(path));
    if (is_new_parent)
      parent->second = cached_status_of(parent->first).value_or(Status()).id == folder;
    if (!parent->second) continue;
    const auto [links, is_new_journal] = listed.try_emplace(journal);
    if (is_new_journal) {
      for (std::string& link : notes_in(journal->path(left_folders_entry)))
        links->second.insert(std::move(link));
    }
    if (!links->second.contains(link_for(*journal, path))) continue;
    if (hidden_while_noted_.contains(path)) {
      count += cached_status_of(path).value_or(Status()).is_folder() ? 1 : 0;
    } else if (is_hidden(path)) {
      ++count;
      if (note_of(path).value_or(Note()).spared_removals == 0) hidden_while_noted_.insert(path);
    }
  }
  return count;
}

void LeftFolders::undo_creation(const Journal& journal, const std::string& path) {
  Note note = note_of(path).value_or(Note{.traits = traits_of(path), .path = path});
  note.state = Note::hidden;
  write(journal, note);
}

bool LeftFolders::undo_removal(const std::string& path) {
  std::optional<Note> note = note_of(path);
  if (!note || !is_hidden(path)) {
    if (note && note->state != Note::visible) erase(path);
    return false;
  }
  note->state = Note::visible;
  ++note->spared_removals;
  write(*journals_.at(path), *note);
  return true;
}

void LeftFolders::reveal(const std::string& path) {
  std::optional<Note> note = note_of(path);
  if (!note) return;
  if (note->spared_removals == 0) return erase(path);
  note->state = Note::visible;
  write(*journals_.at(path), *note);
}

void LeftFolders::hide_spared(const std::string& path) {
  Note note = note_of(path).value();
  note.state = Note::removed;
  --note.spared_removals;
  write(*journals_.at(path), note);
}

bool LeftFolders::is_as_made(const std::string& path) const {
  const std::optional<Note> note = note_of(path);
  return note && note->traits == traits_of(path);
}

std::optional<std::string> LeftFolders::try_to_make_way(const std::string& path) {
  const std::vector<std::string> paths = paths_at_or_under(path);
  for (const std::string& each : paths | std::views::reverse) {
    if (is_hidden(each) && !remove_unseen(each)) return each;
    erase(each);
  }
  return std::nullopt;
}

void LeftFolders::make_way(const std::string& path) {
  while (const std::optional<std::string> in_use = try_to_make_way(path)) erase(*in_use);
}

void LeftFolders::write(const Journal& journal, const Note& note) {
  const std::string link = link_for(journal, note.path);
  const std::string draft = fmt::format("{}.{}", link, journal.writer());
  const bool is_first = !look_up(parent_of(link));
  if (is_first) make_private_folder(parent_of(link));
  with_room(link, [&] {
    ::unlink(draft.c_str());
    checked(::symlink(note.text().c_str(), draft.c_str()), "write " + shown(link));
    journal.check_fence();  // Whoever fences this node removes its drafts.
    checked(::rename(draft.c_str(), link.c_str()), "write " + shown(link));
  });
  journals_[note.path] = &journal;
  if (journal.is_synchronous() && is_first) sync_path(journal.path());
  if (journal.is_synchronous()) sync_path(parent_of(link));
}

void LeftFolders::erase(const std::string& path) {
  const Journal& journal = *journals_.at(path);
  const std::string link = link_for(journal, path);
  if (look_up(link)) checked(::unlink(link.c_str()), "remove " + shown(link));
  if (journal.is_synchronous()) sync_path(parent_of(link));
  journals_.erase(path);
}

// A process on another host cannot be seen, so on a file server only two kinds of folder go: one
// that the job has removed itself, and one that it made for its private use.
void settle_left_folders(const std::string& notes) try {
  using Note = LeftFolders::Note;
  std::set<std::string, std::greater<>> hidden;  // What is in a folder comes before it.
  std::set<std::string> scratch;
  for (const std::string& link : notes_in(notes)) {
    const std::optional<Note> note = Note::read(link);
    const std::optional<Status> status = note ? status_of(note->path) : std::nullopt;
    if (!status || !status->is_folder() || note->state == Note::visible) continue;
    hidden.insert(note->path);
    if (note->state == Note::removed || is_private(*status) || !is_networked(note->path))
      scratch.insert(note->path);
  }
  // Of the nodes that share the journal, one gets this far. A mark would not do for that, since the
  // others go on to remove all that the journal has.
  const std::string taken = notes + ".taken";
  if (hidden.empty() || ::rename(notes.c_str(), taken.c_str()) != 0) return;
  remove_folder(taken);
  const std::set<std::string> in_use = find_others_working_folders({});
  for (const std::string& path : hidden) {
    const auto holds_it = [&](const std::string& folder) { return is_at_or_under(path, folder); };
    const bool may_go = !in_use.contains(path) && std::ranges::any_of(scratch, holds_it);
    if ((may_go && remove_unseen(path)) || hidden.contains(parent_of(path))) continue;
    fmt::print(stderr,
               "mpiexec: the job made {} before a rollback and has no more use for it. It stays, "
               "since somebody else may be using it.\n",
               path);
  }
} catch (const std::exception&) {
  return;  // The job's result does not depend on it.
}

}  // namespace tocsin::snapshot::files
