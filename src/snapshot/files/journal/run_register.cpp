#include "snapshot/files/journal/run_register.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cstdio>

#include "base/checksum.hpp"
#include "base/mark_file.hpp"
#include "snapshot/files/journal/finish_trace.hpp"

namespace tocsin::snapshot::files {
namespace {

constexpr std::string_view note_prefix = "register.";
constexpr const char* made_way_mark = "register.removed";
constexpr const char* second_folder_mark = "register.shared";
constexpr std::string_view reach_prefix = "reached.";
constexpr std::string_view lister_prefix = "writer.";
constexpr std::string_view suffix = ".runs";
constexpr std::uint32_t naming_attempt = UINT32_MAX;  // No journal has this one.

// Of a run's mark, or of a writer's file in a journal.
std::string job_in(const std::string& path) {
  const std::string last = path.substr(path.rfind('.') + 1);
  return last.substr(0, last.find('-'));
}

std::optional<JournalFolder> open_register(const std::string& name) {
  return !name.empty() && status_of(name) ? JournalFolder::open(name) : std::nullopt;
}

// Other nodes may be renaming their marks meanwhile.
void remove_register(const JournalFolder& folder) {
  constexpr int tries_max = 100;
  for (int tries = 0; tries < tries_max; ++tries) {
    const std::vector<std::string> marks = Journal::files_in(folder.path(), reach_prefix);
    if (marks.empty()) break;
    for (const std::string& mark : marks) ::unlink(mark.c_str());
  }
  folder.remove();
}

}  // namespace

RunRegister::RunRegister(const Journals& journals, const Settings& settings)
    : journals_(journals), home_(journals.home()), receipt_{.signature = journals.run_mark()} {
  const std::string beside_checkpoints = parent_of(parent_of(home_.folder()));
  for (const std::string& parent : {read_link("/proc/self/cwd").value_or("/"), beside_checkpoints})
    places_.push_back(
        journal_in(parent, settings.job, settings.naming_key, naming_attempt).append(suffix));
}

const RunRegister::Receipt& RunRegister::sign(const std::string& inherited) {
  if (!inherited.empty() && !status_of(receipt_.folder)) receipt_.folder.clear();  // See make_way.
  if (!receipt_.folder.empty() || (!inherited.empty() && sign_at(inherited))) return receipt_;
  for (const std::string& place : places_) {
    if (sign_at(place)) break;
  }
  return receipt_;
}

void RunRegister::for_each_nearby(const std::function<void(const JournalFolder&)>& action) const {
  const std::string& signature = receipt_.signature;
  const std::string of_these_folders = signature.substr(0, signature.rfind('.') + 1);
  try {
    for (const std::string& place : places_) {
      for (const std::string& name : Journal::files_in(parent_of(place), journal_prefix)) {
        const auto folder = name.ends_with(suffix) ? open_register(name) : std::nullopt;
        if (folder && !Journal::files_in(folder->path(), of_these_folders).empty()) action(*folder);
      }
    }
  } catch (const Error&) {
    // A folder that cannot be listed may still be worked in.
  }
}

void RunRegister::sign_others() const {
  for_each_nearby([this](const JournalFolder& folder) {
    if (!status_of(note_for(folder.name()))) note_second_folder();
    std::ignore = leave_mark(folder.path(), receipt_.signature) && leave_note(folder.name());
  });
}

void RunRegister::remove_unnoted() const {
  if (journals_.is_home_shared()) return;
  // Another job may have the same two paths, on other hosts.
  for_each_nearby([this](const JournalFolder& folder) {
    if (status_of(folder.path(receipt_.signature))) remove_register(folder);
  });
}

void RunRegister::note_second_folder() const {
  std::ignore = leave_mark(home_.path(), second_folder_mark);
}

std::string RunRegister::note_for(const std::string& name) const {
  return home_.path(fmt::format("{}{:016x}", note_prefix, checksum(wire::encode(name))));
}

bool RunRegister::leave_note(const std::string& name) const {
  return ::symlink(name.c_str(), note_for(name).c_str()) == 0 || errno == EEXIST;
}

// A job that cannot sign is only doubted later, so it goes on.
bool RunRegister::sign_at(const std::string& name) {
  try {
    if (!leave_note(name)) return false;
    std::optional<JournalFolder> folder = JournalFolder::make(name);
    if (!folder || !leave_mark(folder->path(), receipt_.signature)) return false;
    if (!journals_.is_home_shared())
      std::ignore = leave_mark(folder->path(), std::string(lister_prefix) + home_.writer());
    sync_path(parent_of(name));
    receipt_.stranger_count = count_strangers(*folder);
    receipt_.folder = name;
    // Only a home journal that all hosts share has the records, and goes into a backup with them.
    const bool has_mark = journals_.is_home_shared() && leave_mark(folder->path(), reach_name({}));
    reach_mark_ = has_mark ? folder->path(reach_name({})) : "";
    signed_ = std::move(folder);
    return true;
  } catch (const Error&) {
    return false;
  }
}

std::uint64_t RunRegister::count_strangers(const JournalFolder& folder) const {
  std::set<std::string> known;
  for (const std::string& mark : Journal::files_in(home_.path(), "home."))
    known.insert(job_in(mark));
  return std::ranges::count_if(
      Journal::files_in(folder.path(), "run."),
      [&](const std::string& mark) { return !known.contains(job_in(mark)); });
}

std::optional<std::uint64_t> RunRegister::strangers_since(const Receipt& receipt) const {
  const std::optional<JournalFolder> folder = open_register(receipt.folder);
  if (!folder || !status_of(folder->path(receipt.signature))) return std::nullopt;
  return std::max(count_strangers(*folder), receipt.stranger_count) - receipt.stranger_count;
}

std::string RunRegister::reach_name(Journal::Reach reach) const {
  return fmt::format("{}{}.{}.{}", reach_prefix, home_.writer(), reach.version, reach.time);
}

// It is not synced: one that lags only misses a backup from the last moments before a power loss.
void RunRegister::note_reach(Journal::Reach reach) {
  if (reach_mark_.empty()) return;
  const std::string mark = signed_.value().path(reach_name(reach));
  if (mark == reach_mark_) return;
  // A file server that has lost its answer reports an error when it is asked again.
  if (::rename(reach_mark_.c_str(), mark.c_str()) == 0 || status_of(mark)) reach_mark_ = mark;
}

std::vector<std::string> RunRegister::earlier_reach_marks(const JournalFolder& folder) const {
  const std::string own = folder.path(std::string(reach_prefix) + job_in(home_.writer()));
  std::vector<std::string> marks = Journal::files_in(folder.path(), reach_prefix);
  std::erase_if(marks, [&](const std::string& mark) { return mark.starts_with(own); });
  return marks;
}

std::map<std::string, Journal::Reach> RunRegister::reaches_in(const Receipt& receipt) const {
  std::map<std::string, Journal::Reach> reaches;
  const std::optional<JournalFolder> folder = open_register(receipt.folder);
  if (!folder) return reaches;
  for (const std::string& mark : earlier_reach_marks(*folder)) {
    const std::size_t last = mark.rfind('.');
    reaches[mark.substr(mark.rfind('/') + 1)] = {
        std::strtoull(&mark[mark.rfind('.', last - 1) + 1], nullptr, 10),
        std::strtoull(&mark[last + 1], nullptr, 10)};
  }
  return reaches;
}

void RunRegister::drop_earlier_reaches() const {
  if (!signed_) return;
  for (const std::string& mark : earlier_reach_marks(*signed_)) ::unlink(mark.c_str());
}

// Listings hide it from the program. Without it, later runs are only doubted.
void RunRegister::make_way(const std::string& folder, bool is_moved) const {
  if (!is_at_or_under(parent_of(places_.front()), folder) &&
      !is_at_or_under(parent_of(places_.back()), folder))
    return;
  const auto is_hidden = [](const std::string& name) { return name.starts_with(journal_prefix); };
  if (!is_moved && !std::ranges::all_of(list_folder(folder), is_hidden)) return;
  for (const std::string& note : Journal::files_in(home_.path(), note_prefix)) {
    const std::string name = read_link(note).value_or("");
    const auto found = is_at_or_under(name, folder) ? open_register(name) : std::nullopt;
    if (!found) continue;
    std::ignore = leave_mark(home_.path(), made_way_mark);
    remove_register(*found);
  }
}

bool RunRegister::has_made_way() const { return status_of(home_.path(made_way_mark)).has_value(); }

// As for a signature, the job goes on without. The marks can be removed even on a full disk.
void RunRegister::list(const std::vector<ListEntry>& entries) const {
  std::optional<JournalFolder> folder;
  try {
    folder = open_register(receipt_.folder);
    if (!folder) return;
    add_entries(folder->path(), folder->name(), entries);
    sync_path(folder->path());
  } catch (const Error&) {
    if (!folder) return;
    for (const std::string& mark : Journal::files_in(folder->path(), lister_prefix))
      ::unlink(mark.c_str());
  }
}

std::vector<ListEntry> RunRegister::entries_of(const Receipt& receipt) {
  const std::optional<JournalFolder> folder = open_register(receipt.folder);
  return folder ? entries_in(folder->path()) : std::vector<ListEntry>();
}

bool RunRegister::lists_journals_of(const Receipt& receipt, const std::string& writer) {
  return !receipt.folder.empty() && Journal::has_writer(receipt.folder, writer);
}

void RunRegister::remove_all(const Journal& home) {
  std::vector<std::string> names;
  for (const std::string& note : Journal::files_in(home.path(), note_prefix)) {
    if (std::optional<std::string> name = read_link(note)) names.push_back(std::move(*name));
  }
  if (status_of(home.path(second_folder_mark))) leave_finish_trace(names);
  for (const std::string& name : names) {
    if (const auto folder = open_register(name)) remove_register(*folder);
  }
}

}  // namespace tocsin::snapshot::files
