#include "launch/run_journal.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <sys/stat.h>
#include <sys/utsname.h>
#include <unistd.h>

#include <filesystem>

#include "base/checksum.hpp"
#include "base/mark_file.hpp"
#include "launch/options.hpp"
#include "launch/programs.hpp"
#include "snapshot/files/journal/journal_folder.hpp"
#include "snapshot/files/journal/names.hpp"
#include "snapshot/files/journal/run_marks.hpp"
#include "snapshot/files/recording/disks.hpp"

namespace tocsin::launch {
namespace {

namespace fs = std::filesystem;
using snapshot::files::Disks;
using snapshot::files::journal_prefix;

// Of hosts that are started one by one, only the first is sure to be given the input.
std::uint64_t mark_of_input(const RunOptions& options) {
  return options.is_started_alone() && !options.is_launched
             ? 0
             : options.inherited.input_start.value_or(0);
}

struct RunNote {
  std::uint64_t key = 0;  // See `key_of_run`.
  std::string working_folder;
  std::string variables;

  static auto fields(auto& self) { return std::tie(self.key, self.working_folder, self.variables); }
};

struct DiskNote {
  std::string host;
  Disks disks;

  static auto fields(auto& self) { return std::tie(self.host, self.disks); }
};

using Note = std::variant<RunNote, DiskNote>;

std::string text_of(const Note& note) {
  const Bytes bytes = wire::encode(note);
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

template <typename Kind>
std::vector<Kind> notes_in(const std::string& journal) {
  std::vector<Kind> notes;
  for (const std::string& text : read_notes(journal, agent::journal_note_prefix)) {
    const std::optional<Note> note = wire::decode<Note>(std::as_bytes(std::span(text)));
    if (note && std::holds_alternative<Kind>(*note)) notes.push_back(std::get<Kind>(*note));
  }
  return notes;
}

// A checksum of what no resume may change. A folder inside the working folder moves with it.
std::uint64_t key_of_run(const RunOptions& options) {
  const std::string folder = snapshot::files::resolve_path(options.job.protect->folder);
  const std::string working = real_working_folder(options);
  return checksum(wire::encode(fmt::format(
      "{}\n{}\n{}\n{}\n{}\n{}",
      snapshot::files::is_at_or_under(folder, working) ? '.' + folder.substr(working.size())
                                                       : options.job.protect->folder,
      options.run_id, mark_of_input(options), options.job.rank_count, options.job.environment,
      words_of_programs(options.job))));
}

// The tasks of an array are never one run, whatever a resume lets pass.
bool could_resume(const RunOptions& options, const RunNote& run) {
  VariableNames named = names_of_task_indexes();
  named.insert(options.passed_variables.begin(), options.passed_variables.end());
  std::error_code ignored;
  return run.key == key_of_run(options) &&
         fs::equivalent(run.working_folder, real_working_folder(options), ignored) &&
         compare_variables(run.variables, options.inherited.variables, options.compared_variables,
                           named)
             .refused.empty();
}

}  // namespace

std::string name_journal(const RunOptions& options, const std::string& command) {
  const fs::path working = real_working_folder(options);
  const std::string run = fmt::format("{}\n{}\n{}\n{}\n{}\n{}\n{}", ::geteuid(),
                                      options.job.protect->folder, working.string(), options.run_id,
                                      mark_of_input(options), command, options.inherited.variables);
  std::pair<std::int64_t, std::string> newest{
      0, fmt::format("{}{:016x}", journal_prefix, checksum(wire::encode(run)))};
  if (!snapshot::files::inspect_journal(working / newest.second).versions.empty())
    return newest.second;
  std::error_code error;
  for (fs::directory_iterator entry(working, error), end; !error && entry != end;
       entry.increment(error)) {
    const std::string name = entry->path().filename();
    if (name.starts_with(journal_prefix) && snapshot::files::JournalFolder::open(entry->path()) &&
        std::ranges::any_of(notes_in<RunNote>(entry->path()),
                            std::bind_front(could_resume, std::cref(options))))
      newest =
          std::max(newest, {snapshot::files::inspect_journal(entry->path()).last_saved_ns, name});
  }
  return newest.second;
}

void exchange_notes_with_journal(RunOptions& options) {
  agent::ProtectSettings& settings = *options.job.protect;
  const std::string folder = snapshot::files::resolve_path(settings.folder);
  const Disks disks = Disks::of_this_host();
  settings.journal_notes = {text_of(
      RunNote{key_of_run(options), real_working_folder(options), options.inherited.variables})};
  utsname host{};
  ::uname(&host);
  if (disks.is_local(folder))
    settings.journal_notes.push_back(text_of(DiskNote{&host.nodename[0], disks}));
  const std::set<std::uint64_t>& versions = settings.journal_state.versions;
  if (settings.has_begun || versions.empty() || *versions.rbegin() == 0) return;
  for (const DiskNote& note : notes_in<DiskNote>(settings.journal)) {
    if (note.disks.differ_at(folder, disks)) {
      settings.saved_on = note.host;
    } else {
      settings.was_saved_here = true;
    }
  }
}

std::string locate_journal(const RunOptions& options, const std::string& name) {
  const fs::path working = real_working_folder(options);
  const std::string& checkpoints = options.job.protect->folder;
  for (const std::string& place : snapshot::files::places_of_home(working, checkpoints, name)) {
    if (snapshot::files::JournalFolder::open(place)) return place;
  }
  // Another user can guess the name, and take it first in a folder such as /tmp.
  struct stat found {};
  const bool is_taken =
      ::lstat((working / name).c_str(), &found) == 0 && found.st_uid != ::geteuid();
  const bool is_usable = ::access(working.c_str(), W_OK) == 0 && !is_taken;
  return (is_usable ? working : fs::path(checkpoints)) / name;
}

}  // namespace tocsin::launch
