#include "snapshot/files/journal/ledger.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <ranges>
#include <sstream>

#include "base/checksum.hpp"
#include "snapshot/files/journal/left_folders.hpp"
#include "snapshot/files/room.hpp"

namespace tocsin::snapshot::files {
namespace {

using Note = Ledger::Note;

constexpr std::string_view folder_name = "made";
constexpr int format = 2;

std::string link_for(const Note& note) {
  return note.journal->path(fmt::format("{}/{}.{:016x}", folder_name, index_of(note.node),
                                        checksum(std::as_bytes(std::span(note.path)))));
}

std::string text_of(const Note& note) {
  return fmt::format("{} {} {} {} {} {} {:d} {} {}", format, index_of(note.node),
                     static_cast<int>(note.origin), note.since, note.restored_at, note.given_up_at,
                     note.borrowed.has_value(), note.borrowed.value_or(0), note.path);
}

// Empty for a draft, and for a note that a crash has damaged or another tracer has just removed.
std::optional<Note> read_note(const Journal& journal, const std::string& link) {
  std::istringstream words(read_link(link).value_or(""));
  int found_format = 0;
  std::size_t node = 0;
  int origin = 0;
  bool is_borrowed = false;
  std::uint64_t contents = 0;
  Note note{.journal = &journal};
  words >> found_format >> node >> origin >> note.since >> note.restored_at >> note.given_up_at >>
      is_borrowed >> contents >> std::ws;
  if (found_format != format || !std::getline(words, note.path, '\0')) return std::nullopt;
  if (is_borrowed) note.borrowed = contents;
  note.node = node_at(node);
  note.origin = static_cast<Ledger::Origin>(origin);
  return link == link_for(note) ? std::optional(note) : std::nullopt;
}

}  // namespace

Ledger::Ledger(Journals& journals)
    : journals_(journals), started_ns_(std::chrono::system_clock::now().time_since_epoch() / 1ns) {}

// The home journal serves its own disk only if all hosts have that.
bool Ledger::has_ledger(const Journal* journal) const {
  return journal != nullptr && journal != &journals_.home() && !journal->is_networked();
}

Ledger::Origin Ledger::origin_of(const std::string& path) const {
  for (auto each = kept_.lower_bound({path, NodeId{}});
       each != kept_.end() && each->first.first == path; ++each) {
    if (!each->second.gone_at) return each->second.note.origin;
  }
  return status_of(path) && !left_folders().is_hidden(path) ? Origin::found : Origin::made;
}

bool Ledger::is_in_no_version(const Note& note) const {
  return note.since == version_ && note.restored_at == 0;
}

void Ledger::before_change(const Journal& journal, const std::string& path, NodeId node) {
  if (has_ledger(&journal)) enter(journal, {path, node}, origin_of(path));
}

void Ledger::before_rename(const std::string& from, const std::string& to, NodeId node) {
  const Journal* journal = cached_status_of(parent_of(to)) ? journals_.choose_journal(to) : nullptr;
  if (!has_ledger(journal) || !status_of(from)) return;
  std::map<std::string, Origin> moved{{to, origin_of(from)}};
  const std::string folder = from + '/';
  for (auto each = kept_.lower_bound({folder, NodeId{}});
       each != kept_.end() && each->first.first.starts_with(folder); ++each) {
    const Note& note = each->second.note;
    if (!each->second.gone_at) moved[to + note.path.substr(from.size())] = note.origin;
  }
  for (const auto& [path, origin] : moved) {
    enter(*journal, {path, node},
          std::max(origin_of(path), origin == Origin::made ? Origin::made : Origin::adopted));
  }
}

void Ledger::share(const std::string& path, NodeId node) {
  if (const Journal* journal = journals_.find_for(path)) before_change(*journal, path, node);
}

void Ledger::before_unrecorded_creation(const std::string& path, NodeId node) {
  write({.path = path,
         .node = node,
         .since = Note::unrecorded,
         .restored_at = version_,
         .journal = journals_.choose_journal(path)});
}

void Ledger::enter(const Journal& journal, const Key& key, Origin origin) {
  const auto known = kept_.find(key);
  if (known == kept_.end()) {
    if (kept_.size() >= room_) sweep();
    return write({key.first, key.second, origin, version_, 0, &journal});
  }
  Note note = known->second.note;
  const bool was_given_up = std::exchange(note.given_up_at, 0) != 0;
  std::exchange(note.origin, origin) == origin && !was_given_up ? keep(note) : write(note);
}

// A note comes before its entry, so one look does not show that the entry has gone.
void Ledger::sweep() {
  std::size_t present_count = 0;
  for (auto each = kept_.begin(); each != kept_.end();) {
    const Note& note = each->second.note;
    const bool is_missing =
        note.origin == Origin::made && is_in_no_version(note) && !status_of(note.path);
    present_count += is_missing ? 0 : 1;
    if (std::exchange(each->second.seems_gone, is_missing) && is_missing) {
      erase(note);
      each = kept_.erase(each);
    } else {
      ++each;
    }
  }
  room_ = kept_.size() + std::max<std::size_t>(present_count, 64);
}

void Ledger::on_cut(std::uint64_t version, std::span<const NodeRecord> records) {
  std::set<Key> owned;
  for (const NodeRecord& record : records) {
    for (const OwnedPath& each : record.local.owned) {
      const auto known = kept_.find({each.path, record.node});
      if (known == kept_.end()) continue;
      owned.insert(known->first);
      const Note& note = known->second.note;
      // What a guest has changed is still missed by the ranks that began on this disk.
      if (note.origin == Origin::found && !each.was_there && !note.borrowed &&
          !status_of(each.path).value_or(Status{}).is_folder())
        enter(*note.journal, known->first, Origin::adopted);
    }
  }
  std::set<const Journal*> used;
  for (auto each = kept_.begin(); each != kept_.end();) {
    Kept& kept = each->second;
    used.insert(kept.note.journal);
    if (!kept.gone_at && !owned.contains(each->first)) {
      kept.gone_at = kept.note.given_up_at = version;
      if (!is_in_no_version(kept.note)) write_given_up(kept.note);
    }
    if (kept.gone_at && is_in_no_version(kept.note)) {
      erase(kept.note);
      each = kept_.erase(each);
    } else {
      ++each;
    }
  }
  // The logs that show when the job last wrote here will go. See `left_at_ns`.
  for (const Journal* journal : used)
    ::utimensat(AT_FDCWD, journal->path(folder_name).c_str(), nullptr, 0);
  version_ = version;
}

// A full disk must not fail the cut. Without its note, an entry is at worst left in place.
void Ledger::write_given_up(const Note& note) {
  try {
    write(note);
  } catch (const NoRoom&) {
    erase(note);
  }
}

void Ledger::forget_before(std::uint64_t version) {
  std::erase_if(kept_, [&](const auto& each) {
    const bool is_void = each.second.gone_at && *each.second.gone_at < version;
    if (is_void) erase(each.second.note);
    return is_void;
  });
}

std::vector<Note> Ledger::read_all() const {
  std::vector<Note> notes;
  for (const Journal& journal : journals_.opened() | std::views::values) {
    if (!has_ledger(&journal)) continue;
    for (const std::string& link : Journal::files_in(journal.path(folder_name), "")) {
      if (std::optional<Note> note = read_note(journal, link)) notes.push_back(std::move(*note));
    }
  }
  std::ranges::sort(notes, {}, &Note::path);
  return notes;
}

// Each change of the job comes just after a write to one of its logs, or shortly before one.
std::int64_t Ledger::left_at_ns(const Journal& journal) const {
  constexpr std::int64_t lag_ns = 1s / 1ns;
  std::vector<std::string> traces{journal.path(folder_name), journal.path("clock")};
  for (const std::string& folder : journal.versions(0))
    std::ranges::move(Journal::files_in(folder, ""), std::back_inserter(traces));
  std::int64_t last_ns = 0;
  for (const std::string& trace : traces) {
    const std::int64_t time_ns = status_of(trace).value_or(Status{}).stamp.modified_ns;
    // Only the first is never touched by a tracer that has no ranks.
    if (time_ns < started_ns_ || trace == traces.front()) last_ns = std::max(last_ns, time_ns);
  }
  return last_ns != 0 ? last_ns + lag_ns : INT64_MAX;
}

void Ledger::start_at(std::uint64_t version) {
  version_ = version;
  kept_.clear();
}

void Ledger::keep(const Note& note) {
  Kept& kept = kept_[{note.path, note.node}] = {note};
  if (note.given_up_at != 0) kept.gone_at = note.given_up_at;
  if (note.origin == Origin::removed) kept.gone_at = note.restored_at;
}

void Ledger::write(const Note& note) {
  if (!has_ledger(note.journal)) return;
  const std::string link = link_for(note);
  const std::string text = text_of(note);
  with_room(note.path, [&] {
    if (::symlink(text.c_str(), link.c_str()) == 0 || errno == ENAMETOOLONG) return;
    const std::string draft = fmt::format("{}.{}", link, note.journal->writer());
    note.journal->check_fence();
    make_private_folder(parent_of(link));
    ::unlink(draft.c_str());
    if (::symlink(text.c_str(), draft.c_str()) != 0 || ::rename(draft.c_str(), link.c_str()) != 0) {
      if (errno != ENAMETOOLONG) throw_system_error("write " + shown(link));
    }
  });
  keep(note);
}

void Ledger::erase(const Note& note) { ::unlink(link_for(note).c_str()); }

}  // namespace tocsin::snapshot::files
