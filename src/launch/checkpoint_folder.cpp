#include "launch/checkpoint_folder.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <sys/stat.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <ranges>
#include <regex>

#include "agent/children/input_record.hpp"
#include "agent/protect/case_marking.hpp"
#include "agent/protect/folder_watch.hpp"
#include "base/error.hpp"
#include "base/file_archive.hpp"
#include "base/mark_file.hpp"
#include "launch/case_marks.hpp"
#include "launch/files.hpp"
#include "launch/own_files.hpp"
#include "launch/programs.hpp"
#include "launch/remote/launch_commands.hpp"
#include "launch/renamed_folder.hpp"
#include "launch/requeue.hpp"
#include "launch/run_journal.hpp"
#include "launch/upgrades/hand_over.hpp"
#include "snapshot/files/journal/journals.hpp"
#include "snapshot/files/journal/later_files.hpp"
#include "snapshot/files/journal/releases.hpp"
#include "snapshot/files/journal/run_marks.hpp"
#include "store/disk/folder.hpp"
#include "store/disk/lock_files.hpp"
#include "store/files.hpp"
#include "store/placement/image_files.hpp"

namespace tocsin::launch {
namespace {

namespace fs = std::filesystem;
using agent::job_record;

// The folder may hold the user's files too, so the advice is not to remove it.
constexpr std::string_view how_to_start_afresh =
    "name another folder, or remove `.tocsin-*` and `version-*.ranks-*` from that one";
constexpr std::string_view own_prefix = ".tocsin-";
constexpr std::string_view journal_line = "undo records ";  // In that record, after the label.
// The job has finished, and its checkpoints have been removed.
constexpr const char* cleared_mark = ".tocsin-cleared";
constexpr std::string_view variables_prefix = ".tocsin-inherited.";

// Hosts that are started one by one may each have values of their own.
std::string variables_prefix_of(const RunOptions& options) {
  return fmt::format("{}{}.", variables_prefix, options.host_index.value_or(0));
}

// The program is named as it was given, since that is what "the same command" means to the user.
std::string describe_command(const RunOptions& options) {
  std::string text = ":";
  for (const std::string& variable : options.job.environment) text += " -x " + shell_word(variable);
  for (const std::string& word : words_of_programs(options.job)) text += " " + shell_word(word);
  return text + "\n";
}

std::string describe(const RunOptions& options) {
  return describe_layout(options.job, options.node_count()) + describe_command(options);
}

struct JobRecord {
  RuntimeLabel label;
  std::string journal_name;  // Empty for release 0.2.0.
  std::string description;   // See `describe`.

  static JobRecord read(const fs::path& folder) {
    JobRecord record{.description = read_file(folder / job_record)};
    std::string& rest = record.description;
    record.label = RuntimeLabel::take_from(rest);
    if (!rest.starts_with(journal_line)) return record;
    const std::size_t end = rest.find('\n');
    record.journal_name = rest.substr(journal_line.size(), end - journal_line.size());
    rest.erase(0, end + 1);
    return record;
  }
  [[nodiscard]] std::string text() const {
    return fmt::format("{}{}{}\n{}", label.text(), journal_line, journal_name, description);
  }
};

std::size_t count_names(const std::string& folder, std::string_view prefix) {
  const store::OpenFolder opened = store::open_folder(folder, store::FolderUse::read);
  return std::ranges::count_if(store::names_in(opened.handle.get()),
                               [&](const std::string& name) { return name.starts_with(prefix); });
}

// mpiexec writes these before any host has claimed the folder.
bool is_launchers(const std::string& name) {
  return name.starts_with(".tocsin-step-") || name.starts_with(".tocsin-printed");
}

bool is_present(const fs::path& path) {
  struct stat status {};
  return ::lstat(path.c_str(), &status) == 0;
}

Error another_job(const std::string& folder, const std::string& difference) {
  return Error(fmt::format(
      "the --checkpoint-dir {} belongs to another job, which {}\n  To start afresh, {}.", folder,
      difference, how_to_start_afresh));
}

// Begins the names of the notes that hold the paths which the folder at `path` has had before.
std::string prefix_of_old_paths(const std::string& path) {
  return name_of_note(".tocsin-moved-to.", path) + '.';
}

void note_old_paths(const std::string& folder, const std::string& working) {
  for (const std::string& old : read_notes(folder, agent::working_folder_prefix)) {
    std::error_code ignored;
    if (old != working && fs::equivalent(old, working, ignored) &&
        !leave_note(folder, prefix_of_old_paths(working), old))
      throw_system_error("write to the --checkpoint-dir");
  }
}

std::string describe_move(const std::string& old, const std::string& now) {
  return fmt::format(
      "ran in another working folder, {0}, and would go on writing there\n"
      "  If that has been renamed to this one, leave a link in its place: `ln -s {1} {0}`.",
      shell_word(old), shell_word(now));
}

// A process image is code that will run as this user, and so is the copy of the runtime.
void check_owner(int folder, const std::string& name) {
  struct stat status {};
  checked(::fstat(folder, &status), "examine " + name);
  if (status.st_uid == ::geteuid() && (status.st_mode & (S_IWGRP | S_IWOTH)) == 0) return;
  throw Error(
      fmt::format("the --checkpoint-dir {0} must be yours, and writable by nobody else\n"
                  "  Name a new folder, or run `chmod go-w {0}`.",
                  name));
}

// Agents inherit the descriptor, and their threads can all reach it this way.
fs::path route_to(const Descriptor& folder) {
  return fmt::format("/proc/self/fd/{}", folder.get());
}

// Others may be able to rename the folder, or one above it. So it is opened first, and that is what
// is checked and used.
class CheckedFolder {
 public:
  explicit CheckedFolder(const RunOptions& options)
      : options_(options),
        name_(options.job.protect->folder),
        handle_(store::open_folder(name_, store::FolderUse::read).handle) {
    if (!handle_) return;
    check_owner(get(), name_);
    check_record();
  }

  [[nodiscard]] int get() const { return handle_.get(); }
  [[nodiscard]] Descriptor release() { return std::move(handle_); }
  [[nodiscard]] fs::path route() const { return route_to(handle_); }
  [[nodiscard]] const RuntimeLabel& label() const { return record_.label; }
  [[nodiscard]] const std::string& journal_name() const { return record_.journal_name; }
  [[nodiscard]] bool has(const std::string& name) const { return is_present(route() / name); }
  [[nodiscard]] bool has(const CaseMark& mark) const {
    return has(mark.name) || (!mark.alias.empty() && has(mark.alias));
  }
  // A run that has failed for want of an input, and saved nothing, may be given one.
  [[nodiscard]] bool has_saved_anything() const {
    return has(agent::finished_mark) || !store::flushes_in(get()).empty();
  }

  // Empty if the folder's case is this one.
  [[nodiscard]] std::string difference() const {
    if (std::string text = difference_in_working_folder(); !text.empty()) return text;
    for (const CaseMark& mark : case_marks(options_)) {
      if (has(mark)) continue;
      if (count_names(route(), mark.kind) > 0) return mark.difference;
      if (!mark.difference_if_new.empty() && !options_.joins && !has(mark.name_as_output) &&
          has_saved_anything())
        return mark.difference_if_new;
    }
    return difference_in_variables();
  }

  // The lists of variables that this host is to be compared with. Empty before the first run.
  [[nodiscard]] std::vector<std::string> variables_at_start() const {
    std::vector<std::string> own = read_notes(route(), variables_prefix_of(options_));
    return own.empty() ? read_notes(route(), variables_prefix) : std::move(own);
  }

  [[nodiscard]] ChangedVariables changed_variables() const {
    // Release 0.2.0 listed fewer variables, so one that its list lacks need not be new.
    const ComparedVariables compared =
        record_.label.build.empty() ? std::max(options_.compared_variables, ComparedVariables::old)
                                    : options_.compared_variables;
    const VariableNames named(options_.passed_variables.begin(), options_.passed_variables.end());
    ChangedVariables all;
    for (const std::string& list : variables_at_start()) {
      ChangedVariables changed =
          compare_variables(list, options_.inherited.variables, compared, named);
      all.refused.merge(changed.refused);
      all.allowed.merge(changed.allowed);
    }
    // That release listed none of these. Only its finished runs are judged here.
    if (record_.label.release == "0.3.0")
      std::erase_if(all.refused, [](const std::string& name) { return name.starts_with("SSH_"); });
    return all;
  }

 private:
  // Images hold absolute paths, so a job that resumed in a copy would write to the original. One
  // that has been moved goes on if a symbolic link leads there from the old path.
  [[nodiscard]] std::string difference_in_working_folder() const {
    const std::vector<std::string> earlier = read_notes(route(), agent::working_folder_prefix);
    const fs::path now = real_working_folder(options_);
    const auto leads_here = [&](const std::string& path) {
      std::error_code ignored;
      return fs::equivalent(path, now, ignored);
    };
    // Other hosts may have working folders of their own, so one of these will do.
    if (std::ranges::any_of(earlier, leads_here)) {
      if (has(agent::finished_mark)) return "";
      // But the program may still hold any path that this one has had.
      for (const std::string& path : earlier | std::views::filter(leads_here)) {
        for (const std::string& old : read_notes(route(), prefix_of_old_paths(path))) {
          if (!leads_here(old)) return describe_move(old, now);
        }
      }
      return "";
    }
    if (earlier.empty()) {
      // Release 0.2.0 left only the note's name.
      const bool is_same = count_names(route(), agent::working_folder_prefix) == 0 ||
                           has(name_of_note(agent::working_folder_prefix, now));
      return is_same ? "" : "ran in another working folder";
    }
    return describe_move(earlier.front(), now);
  }

  [[nodiscard]] std::string difference_in_variables() const {
    const VariableNames changed = changed_variables().refused;
    if (changed.empty()) return "";
    const auto is_named = [&](const std::string& name) {
      return std::ranges::count(options_.passed_variables, name) > 0;
    };
    return fmt::format(
        "had another value of {}{}", fmt::join(changed, ", "),
        std::ranges::any_of(changed, is_named)
            ? ""
            : "\n  If the program does not depend on that, add `--compare-variables none`. That is "
              "the default for a run that is begun with --run-id.");
  }

  // The record is made before all else, so another host may have made both since the first look.
  void check_record() {
    const std::vector<store::Flush> flushes = store::flushes_in(get());
    const std::string clash = flushes.empty() ? "" : store::name_of(flushes[0]);
    if (!has(job_record)) {
      check_not_of_older_release();
      if (clash.empty()) return;
      throw Error(
          fmt::format("the --checkpoint-dir {} already holds `{}`, which is not this job's and "
                      "would be removed\n  Name another folder.",
                      name_, clash));
    }
    record_ = JobRecord::read(route());
    // Of a run that has finished only the marks are left, which every release writes alike.
    if (!record_.label.has_own_formats() && !has(agent::finished_mark))
      throw Error(describe_other_release(name_, record_.label));
    if (record_.description == describe(options_)) return;
    const std::string& held = record_.description;
    if (const unsigned long ranks = std::strtoul(held.c_str(), nullptr, 10);
        ranks != options_.job.rank_count && options_.job.app_contexts.empty() &&
        held.ends_with(describe_command(options_))) {
      throw another_job(name_,
                        fmt::format("had {0} ranks\n  To go on with it, give `-n {0}`.", ranks));
    }
    throw Error(
        fmt::format("the --checkpoint-dir {} belongs to another job\n"
                    "  It holds    {}  and this is {}  To start afresh, {}.",
                    name_, record_.description, describe(options_), how_to_start_afresh));
  }

  // Its record had this name, which a file of the user's may have too.
  void check_not_of_older_release() const {
    std::error_code ignored;
    if (!fs::is_regular_file(route() / "job", ignored)) return;
    std::array<char, 64> head{};
    std::ifstream(route() / "job").read(head.data(), head.size() - 1);
    if (!std::regex_search(head.data(), std::regex("^[0-9]+ ranks on [0-9]+ nodes:"))) return;
    throw Error(
        fmt::format("the --checkpoint-dir {} is of an older release, and its job has {}\n  {}",
                    name_, has("finished") ? "finished" : "yet to finish",
                    has("finished") ? "To run it again, over its results, name another folder."
                                    : "Finish it with that release."));
  }

  const RunOptions& options_;
  std::string name_;
  Descriptor handle_;
  JobRecord record_;
};

// Of two jobs or hosts that start together, only one succeeds. Returns whether that is this one.
bool write_record(const CheckedFolder& folder, const RunOptions& options) {
  const std::string job = describe(options);
  const std::string text = JobRecord{RuntimeLabel::own(), name_journal(options, job), job}.text();
  errno = publish_file(folder.route(), job_record, text);
  if (errno != 0 && errno != EEXIST) throw_system_error("write to " + options.job.protect->folder);
  return errno == 0;
}

// With a folder on each host, the job may have been begun again without this host. Such a run has
// a journal of the same name, until it has finished too.
void check_no_later_run(const CheckedFolder& folder, const RunOptions& options) {
  using namespace snapshot::files;
  if (folder.journal_name().empty()) return;
  const std::string journal = locate_journal(options, folder.journal_name());
  const std::optional<Status> finished = status_of(folder.route() / agent::finished_mark);
  if (!finished || inspect_journal(journal).last_saved_ns <= finished->stamp.modified_ns) return;
  throw Error(fmt::format(
      "the job in {0} had finished, but has since been begun again on other hosts, and has "
      "not finished there\n  To go on with that run, remove {0} on this host. Its undo "
      "records are in {1}.",
      options.job.protect->folder, journal));
}

// A folder that was moved aside after its job had let go of it is the user's way to start afresh.
// If the job never did, the rename may have come while it ran.
std::string find_new_name(const std::string& folder, const std::string& journal_name,
                          bool looks_far) {
  const auto is_it = [&](const fs::path& place) {
    if (!is_present(place / job_record) || is_present(place / agent::finished_mark)) return false;
    const Descriptor handle = store::open_folder(place, store::FolderUse::read).handle;
    return JobRecord::read(place).journal_name == journal_name &&
           !store::flushes_in(handle.get()).empty() && store::was_left_locked(handle.get());
  };
  std::optional<fs::path> found = find_renamed_folder(folder, is_it);
  if (!found && looks_far) found = find_folder_further_away(folder, is_it);
  return found.value_or("");
}

// The job's nodes reach their folder by a descriptor, whatever its name is by now. A newcomer that
// made the old name again would put its part of each checkpoint where no resume finds the rest.
void follow_folder_of_running_job(RunOptions& options) {
  std::string& folder = options.job.protect->folder;
  if (is_present(fs::path(folder) / job_record)) return;
  const auto is_it = [&](const fs::path& place) {
    if (!is_present(place / job_record)) return false;
    const Descriptor handle = store::open_folder(place, store::FolderUse::read).handle;
    if (!store::was_left_locked(handle.get())) return false;  // It is a copy.
    // A host that is started by hand does not know the job's id yet.
    return store::has_lock_of(handle.get(), options.job.job) ||
           (JobRecord::read(place).journal_name == name_journal(options, describe(options)) &&
            !store::await_vacancy(handle.get(), std::nullopt));
  };
  std::optional<fs::path> found = find_renamed_folder(folder, is_it);
  const std::string journal = locate_journal(options, name_journal(options, describe(options)));
  const bool is_held = !found && agent::is_folder_held(journal);
  const bool is_renamed = !found && snapshot::files::inspect_journal(journal).is_folder_renamed;
  if (is_held || is_renamed) found = find_folder_further_away(folder, is_it);
  if (!found && is_held && is_renamed) {
    throw Error(
        fmt::format("the --checkpoint-dir {} has been moved while the job ran\n"
                    "  Leave a symbolic link to it under that name, and join again.",
                    folder));
  }
  folder = found.value_or(folder);
}

// A step that is skipped writes to its own folder.
std::vector<std::string> paths_of_no_later_run(const RunOptions& options) {
  std::vector<std::string> paths = options.job.protect->ignored_paths;
  if (!options.is_step) return paths;
  std::error_code error;
  for (fs::directory_iterator entry(fs::path(options.job.protect->folder).parent_path(), error),
       end;
       !error && entry != end; entry.increment(error)) {
    if (is_present(entry->path() / agent::finished_mark) ||
        is_present(entry->path() / archiving_mark))
      paths.push_back(entry->path());
  }
  return paths;
}

// Only the host that leads looks far for a missing folder, which spares a shared file server.
void note_journal(const CheckedFolder& folder, RunOptions& options, bool leads) {
  agent::ProtectSettings& settings = *options.job.protect;
  settings.journal = locate_journal(options, folder.journal_name());
  snapshot::files::check_not_exposed(settings.journal);  // It would seem to be missing.
  settings.journal_state = snapshot::files::inspect_journal(settings.journal);
  settings.journal_state.later_file = snapshot::files::find_later_file(
      settings.journal, settings.folder, paths_of_no_later_run(options));
  settings.has_begun = folder.has(snapshot::files::list_copy_name);
  exchange_notes_with_journal(options);
  snapshot::files::JournalState& state = settings.journal_state;
  state.is_in_shared_folder =
      state.is_shared ||
      (state.versions.empty() && snapshot::files::lies_beside_shared_journal(settings.journal));
  if (settings.has_begun || state.versions.empty()) return;
  settings.renamed_to = find_new_name(settings.folder, folder.journal_name(), leads);
  const bool has_saved = *state.versions.rbegin() != 0;
  // Removing the folder asks for a fresh start, but nobody has asked a requeued job for anything.
  // The records of another batch job are from before this one was submitted.
  const char* batch_job = std::getenv("SLURM_JOB_ID");
  const bool is_unattended =
      options.requeues && std::getenv("SLURM_RESTART_COUNT") != nullptr &&
      (batch_job == nullptr ||
       snapshot::files::Releases(settings.journal).run_so_far().batch_jobs.contains(batch_job));
  state.is_folder_renamed = has_saved && (state.is_folder_renamed || is_unattended ||
                                          agent::is_folder_held(settings.journal));
}

// Unpacking a backup sets the results back, but leaves the marks that the backup does not have. It
// also leaves files that the job made later, so it cannot simply be resumed.
void check_no_backup_put_back(const CheckedFolder& folder, const RunOptions& options) {
  if (!folder.has(cleared_mark)) return;
  store::PrivateFileTable files;
  const std::vector<store::FoundFlush> found = store::Folder(folder.route(), files).list().flushes;
  if (std::ranges::none_of(found, &store::FoundFlush::is_committed)) return;
  throw Error(fmt::format(
      "the job in {} had finished, but a checkpoint has since been put back there, as from a "
      "backup\n  To go on from a backup, empty that folder and the working folder, and unpack it "
      "again.",
      options.job.protect->folder));
}

}  // namespace

void hand_over_to_runtime_of_run(const RunOptions& options, Words words) {
  const std::string& name = options.job.protect->folder;
  const Descriptor folder = store::open_folder(name, store::FolderUse::read).handle;
  const fs::path route = route_to(folder);
  if (!folder) return;
  if (count_names(route, own_prefix) > 0) check_owner(folder.get(), name);
  agent::mend_job_record(route);
  if (!is_present(route / job_record)) {
    // A new host of a run with a folder on each has been given only the copy.
    const auto is_of_run = [](const std::string& entry) {
      return entry.starts_with(own_prefix) && !is_launchers(entry);
    };
    if (!is_present(route / runtime_copy_name / "bin/tocsin") ||
        std::ranges::count_if(store::names_in(folder.get()), is_of_run) != 1)
      return;
    return hand_over(route, RuntimeLabel::of_bare_copy(route / runtime_copy_name), options, words);
  }
  const RuntimeLabel label = JobRecord::read(route).label;
  // Tocsin's own module sets this. It has to name the installation that the run belongs to.
  const char* home = std::getenv("MPI_HOME");
  if (home != nullptr && home == installation_folder() && !label.installation.empty())
    ::setenv("MPI_HOME", label.installation.c_str(), 1);
  if (!is_present(route / agent::finished_mark)) hand_over(route, label, options, words);
}

agent::InputDigest recorded_input(const RunOptions& options) {
  // Of hosts that are started one by one, only the first is sure to be given the input.
  if (!options.is_first_host() || has_run_rewritten_input(options)) return {};
  const CheckedFolder folder(options);
  if (!folder.has(job_record)) return {};
  agent::InputDigest longest;
  for (const std::string& name : store::names_in(folder.get())) {
    const std::optional<agent::InputDigest> digest = agent::InputRecord::digest_in(name);
    if (digest && digest->extends(longest)) longest = *digest;
  }
  if (longest.length == 0 && !folder.has_saved_anything()) return {};
  return longest;
}

void compare_with_recorded_input(RunOptions& options, agent::InputDigest recorded) {
  if (!options.input_comparison.is_due(recorded)) return;
  const bool is_finished = CheckedFolder(options).has(agent::finished_mark);
  if (options.input_comparison.differs(recorded, !is_finished, options.job.outage_timeout))
    throw another_job(options.job.protect->folder, "had another standard input");
}

// A launcher may know the working folder by another name than the hosts, so they judge that.
std::string describe_recorded_run(const RunOptions& options) {
  const fs::path folder = options.job.protect->folder;
  std::error_code ignored;
  return fs::is_regular_file(folder / job_record, ignored) ? JobRecord::read(folder).description
                                                           : "";
}

bool has_record_of_run(const std::string& folder) {
  return is_present(fs::path(folder) / job_record);
}

bool has_saved_anything(const RunOptions& options) {
  const CheckedFolder folder(options);
  return folder.has(job_record) && folder.has_saved_anything();
}

std::uint64_t newest_checkpoint_in(const std::string& folder) {
  store::PrivateFileTable files;
  const store::Folder::Contents contents = store::Folder(folder, files).list();
  const auto history = checkpoints::History::from_records(contents.branches);
  std::uint64_t newest = 0;
  for (const store::FoundFlush& found : contents.flushes) {
    if ((found.is_committed || found.is_salvaged) && !history.voids(found.flush.version))
      newest = std::max(newest, found.flush.version.stamp);
  }
  return newest;
}

void make_checkpoint_folder(const std::string& path) {
  std::error_code ignored;
  fs::create_directories(fs::path(path).parent_path(), ignored);
  if (::mkdir(path.c_str(), S_IRWXU) < 0 && errno != EEXIST)
    throw_system_error("make the --checkpoint-dir " + path);
}

void await_vacant_folder(int folder, const std::string& name) {
  const auto stale_locks = store::await_vacancy(folder, std::nullopt);
  if (!stale_locks)
    throw Error(fmt::format("the --checkpoint-dir {} is held by a job that is running", name));
  // Only all nodes together can tell one frozen node from a suspended job, so they judge the rest.
  for (const std::string& lock : *stale_locks) {
    if (!store::is_locked(folder, lock)) ::unlinkat(folder, lock.c_str(), 0);
  }
}

void check_owner_of_checkpoint_folder(const std::string& path) {
  if (const Descriptor folder = store::open_folder(path, store::FolderUse::read).handle)
    check_owner(folder.get(), path);
}

bool has_finished(const RunOptions& options) {
  if (!has_checkpoint_folder(options.job)) return false;
  const CheckedFolder folder(options);
  if (!folder.has(agent::finished_mark) || !folder.difference().empty()) return false;
  check_no_later_run(folder, options);
  check_no_backup_put_back(folder, options);
  return true;
}

std::string describe_allowed_variables(const RunOptions& options) {
  const CheckedFolder folder(options);
  if (!folder.has(job_record) || !folder.difference().empty()) return "";
  const VariableNames allowed = folder.changed_variables().allowed;
  if (allowed.empty()) return "";
  return fmt::format("this goes on with a run that had another value of {}",
                     fmt::join(allowed, ", "));
}

std::string describe_finish(const RunOptions& options) {
  return fmt::format(
      "the job in {} has already finished, so nothing was run\n  To run it again, {}.{}",
      options.job.protect->folder, how_to_start_afresh,
      options.skips_if_finished.value_or(false)
          ? ""
          : "\n  To have this count as a success, add `--if-finished skip`.");
}

std::vector<std::string> runs_in_checkpoint_folder(const RunOptions& options) {
  const CheckedFolder folder(options);
  if (!folder.has(job_record)) return {};
  const std::set<std::string> markers = agent::list_markers(folder.route());
  return {markers.begin(), markers.end()};
}

// A host that the finished job had lost has no mark either, but knows of no other run.
void check_no_other_run(const RunOptions& options, const std::vector<std::string>& finished_runs) {
  const auto has_finished = [&](const std::string& run) {
    return std::ranges::count(finished_runs, run) > 0;
  };
  if (CheckedFolder(options).has(agent::finished_mark) ||
      std::ranges::all_of(runs_in_checkpoint_folder(options), has_finished)) {
    return;
  }
  throw Error(fmt::format(
      "the --checkpoint-dir {} holds an unfinished run, while the launcher's says that the job has "
      "finished\n  To go on with that run, empty the folder on the launcher's machine.",
      options.job.protect->folder));
}

void claim_checkpoint_folder(RunOptions& options, std::size_t first_node) {
  if (options.joins) follow_folder_of_running_job(options);
  const std::string name = options.job.protect->folder;
  make_checkpoint_folder(name);
  if (const CheckedFolder folder(options); !folder.has(job_record))
    options.has_made_record = write_record(folder, options);

  CheckedFolder folder(options);
  if (!folder.has(job_record)) throw Error("the --checkpoint-dir " + name + " has been replaced");
  if (!options.joins) await_vacant_folder(folder.get(), name);
  options.job.protect->was_stopped = folder.has(agent::stopped_mark);
  options.job.protect->markers_at_launch = agent::list_markers(folder.route());
  if (const std::string difference = folder.difference(); !difference.empty())
    throw another_job(name, difference);
  if (folder.has(agent::finished_mark)) throw Error(describe_finish(options));
  note_old_paths(folder.route(), real_working_folder(options));
  if (options.requeues) note_batch_job(folder.route());
  if (options.is_step && !leave_mark(folder.route(), archiving_mark))
    throw_system_error("write to " + name);

  // Of the hosts that share a folder, one makes the copy. The first host makes up for one that
  // could not, in a later run.
  const bool is_due = options.has_made_record || (first_node == 0 && !options.joins &&
                                                  !options.job.protect->markers_at_launch.empty());
  if (is_due && folder.label().build == RuntimeLabel::own().build) keep_runtime_in(folder.route());

  std::vector<CaseMark> marks = case_marks(options);
  for (const auto& [number, mark] : mark_inherited_outputs()) {
    if (folder.has(mark) || count_names(folder.route(), mark.kind) == 0 || options.joins ||
        !folder.has_saved_anything()) {
      marks.push_back(mark);
    } else {
      options.job.protect->replaced_outputs |= 1U << number;
    }
  }
  for (const CaseMark& mark : marks) {
    options.job.protect->case_marks.push_back(mark.name);
    if (!mark.alias.empty()) options.job.protect->case_marks.push_back(mark.alias);
  }
  if (options.is_first_host()) {
    for (const agent::InputDigest& digest : options.inherited.input_digests)
      options.job.protect->case_marks.push_back(agent::InputRecord::name_of(digest));
  }
  note_journal(folder, options, first_node == 0 && !options.joins);
  options.job.protect->record = read_file(folder.route() / job_record);
  options.job.protect->working_folder = real_working_folder(options);
  options.job.protect->variables_prefix = variables_prefix_of(options);
  // A resume that was allowed other variables leaves the list as the start made it.
  const std::vector<std::string> at_start = folder.variables_at_start();
  options.job.protect->variables = at_start.empty() ? options.inherited.variables : at_start[0];
  options.job.protect->checked_folder = folder.route();
  options.checkpoint_folder = std::make_shared<Descriptor>(folder.release());
}

void withdraw_claim(const RunOptions& options) {
  if (!options.has_made_record) return;
  const fs::path folder = options.job.protect->checked_folder;
  const std::vector<std::string> names = store::names_in(options.checkpoint_folder->get());
  const bool is_used = std::ranges::any_of(names, [](const std::string& name) {
    return name.starts_with(own_prefix) && name != job_record && name != runtime_copy_name &&
           !name.starts_with(batch_job_prefix) && !is_launchers(name);
  });
  if (is_used) return;
  for (const std::string& name : names) {
    if (is_launchers(name)) ::unlink((folder / name).c_str());
  }
  if (build_of(folder / runtime_copy_name) == RuntimeLabel::own().build)
    remove_runtime_from(folder);
  ::unlink((folder / job_record).c_str());
}

void adopt_journal_of_job(const RunOptions& options, const std::string& name,
                          agent::ProtectSettings& settings) {
  if (name.empty() || fs::path(settings.journal).filename() == name) return;
  const std::string journal = locate_journal(options, name);
  if (!is_present(journal)) return;
  const fs::path folder = settings.checked_folder;
  JobRecord record = JobRecord::read(folder);
  record.journal_name = name;
  settings.journal = journal;
  settings.record = record.text();
  agent::replace_job_record(folder, settings.record);
}

std::set<std::uint64_t> versions_in_reach(const std::string& folder) {
  if (!is_present(fs::path(folder) / job_record)) return {};
  const std::string name = JobRecord::read(folder).journal_name;
  if (name.empty()) return {};
  for (const std::string& working : read_notes(folder, agent::working_folder_prefix)) {
    for (const std::string& place : snapshot::files::places_of_home(working, folder, name)) {
      std::set<std::uint64_t> versions = snapshot::files::inspect_journal(place).versions;
      if (!versions.empty()) return versions;
    }
  }
  return {};
}

void restore_purged_runtime(const agent::ProtectSettings& settings) {
  std::string record = settings.record;
  if (RuntimeLabel::take_from(record).build == RuntimeLabel::own().build)
    keep_runtime_in(settings.checked_folder);
}

void remove_checkpoints_if_finished(const agent::ProtectSettings& settings) {
  if (!is_present(fs::path(settings.checked_folder) / agent::finished_mark)) return;
  try {
    store::PrivateFileTable files;
    const store::Folder folder(settings.checked_folder, files);
    for (const store::FoundFlush& found : folder.list().flushes) folder.remove(found.flush);
    store::ImageFiles(folder, files).remove_all();
    if (std::ranges::none_of(folder.list().flushes, &store::FoundFlush::is_committed))
      std::ignore = leave_mark(settings.checked_folder, cleared_mark);
    remove_runtime_from(settings.checked_folder);
  } catch (const Error&) {
    // The job has succeeded all the same.
  }
}

}  // namespace tocsin::launch
