#include "snapshot/files/journal/run_register.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "base/checksum.hpp"
#include "base/mark_file.hpp"

namespace tocsin::snapshot::files {
namespace {

constexpr std::string_view note_prefix = "register.";
constexpr std::string_view lister_prefix = "writer.";
constexpr std::uint32_t naming_attempt = UINT32_MAX;  // No journal has this one.

// Of a run's mark, or of a writer's file in a journal.
std::string job_in(const std::string& path) {
  const std::string last = path.substr(path.rfind('.') + 1);
  return last.substr(0, last.find('-'));
}

std::optional<JournalFolder> open_register(const std::string& name) {
  return !name.empty() && status_of(name) ? JournalFolder::open(name) : std::nullopt;
}

}  // namespace

RunRegister::RunRegister(const Journals& journals, const Settings& settings)
    : journals_(journals), home_(journals.home()), receipt_{.signature = journals.run_mark()} {
  const std::string beside_checkpoints = parent_of(parent_of(home_.folder()));
  for (const std::string& parent : {read_link("/proc/self/cwd").value_or("/"), beside_checkpoints})
    places_.push_back(journal_in(parent, settings.job, settings.naming_key, naming_attempt));
}

const RunRegister::Receipt& RunRegister::sign(const std::string& inherited) {
  if (!receipt_.folder.empty() || (!inherited.empty() && sign_at(inherited))) return receipt_;
  for (const std::string& place : places_) {
    if (sign_at(place)) break;
  }
  return receipt_;
}

// A job that cannot sign is only doubted later, so it goes on.
bool RunRegister::sign_at(const std::string& name) {
  try {
    const std::string note = fmt::format("{}{:016x}", note_prefix, checksum(wire::encode(name)));
    if (::symlink(name.c_str(), home_.path(note).c_str()) != 0 && errno != EEXIST) return false;
    const std::optional<JournalFolder> folder = JournalFolder::make(name);
    if (!folder || !leave_mark(folder->path(), receipt_.signature)) return false;
    if (!journals_.is_home_shared())
      std::ignore = leave_mark(folder->path(), std::string(lister_prefix) + home_.writer());
    sync_path(parent_of(name));
    receipt_.stranger_count = count_strangers(*folder);
    receipt_.folder = name;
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

bool RunRegister::vouches_for(const Receipt& receipt) const {
  const std::optional<JournalFolder> folder = open_register(receipt.folder);
  return folder && status_of(folder->path(receipt.signature)) &&
         count_strangers(*folder) <= receipt.stranger_count;
}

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
  for (const std::string& note : Journal::files_in(home.path(), note_prefix)) {
    const std::optional<std::string> name = read_link(note);
    if (const auto folder = open_register(name.value_or(""))) folder->remove();
  }
}

}  // namespace tocsin::snapshot::files
