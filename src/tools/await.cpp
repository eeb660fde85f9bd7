// Finds the runs that may write a file by their journals, and asks each (journal/releases.hpp).
#include "tools/await.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>

#include <filesystem>
#include <fstream>
#include <thread>

#include "launch/slurm_controller.hpp"
#include "snapshot/files/journal/journal.hpp"
#include "snapshot/files/journal/releases.hpp"
#include "snapshot/files/tracee.hpp"

namespace tocsin::tools {
namespace {

using namespace snapshot::files;

constexpr int timeout_status = 124;       // As of timeout(1).
constexpr Duration start_patience = 10s;  // For a job that is still starting.
constexpr Duration end_patience = 3s;     // For a script's next job.
constexpr Duration slurms_rest = 10s;     // Between two questions about one job.
constexpr Duration second_look = 500ms;   // For a shell that is about to start mpiexec.

constexpr std::string_view help_text = R"(Usage: tocsin await FILE... [FLAGS]

Waits until a job that runs with --protect has closed these files, and no rollback or resume can
change them. They need not exist yet. It fails if the job ends first without that.

It works on any machine that has the job's working folder, such as a login node. Run it in that
folder, unless the files lie below it.

A run that had ended before this command began may be yesterday's, so it counts only with --job
or --finished.

{}
Examples:
  tocsin await out/day3.nc && ./make-maps out/day3.nc
  job=$(sbatch --parsable model.sbatch); tocsin await --job $job out/day3.nc
)";

bool is_recent(const std::string& path) {
  return wall_clock_ns() - status_of(path).value_or(Status{}).stamp.modified_ns < 2min / 1ns;
}

// Whether a node may still be alive. Only on a local disk does its lock tell for sure. The other
// signs are those of a job with a checkpoint folder (run_marks.hpp). Until such a job
// has started a process, its journal may still be that of the run which it replaces.
bool is_running(const JournalFolder& home, bool needs_process = false) {
  const auto marks = [&](const std::string& kind) { return Journal::files_in(home.path(), kind); };
  const std::vector<std::string> leases = marks("held.");
  return std::ranges::any_of(marks("writer."), [&](const std::string& fence) {
    const std::string writer = fence.substr(fence.rfind('.') + 1) + '.';
    const std::optional<Status> status = status_of(fence);
    if (!status || status->stamp.size > 0) return false;
    if (needs_process && !marks("place.").empty() && marks("active." + writer).empty())
      return false;
    if ((status->attributes.mode & S_IXUSR) != 0 && !is_networked(home.path()))
      return ::flock(Descriptor(::open(fence.c_str(), O_RDONLY)).get(), LOCK_EX | LOCK_NB) != 0;
    if (marks("place.").empty()) return true;
    if (marks("active." + writer).empty())
      return is_recent(fence) && marks("stopped." + writer).empty();
    return leases.empty() || std::ranges::any_of(leases, is_recent);
  });
}

// Whether Slurm has that job, such as 12, 12_3 or 12+1, or nullopt if it does not answer. The batch
// job that this command runs in may be waiting for it.
std::optional<bool> ask_if_in_slurm(const std::string& id) {
  const char* own = std::getenv("SLURM_JOB_ID");
  if (id.empty() || id.find_first_not_of("0123456789_+") != id.npos || (own && id == own))
    return false;
  const auto answer = launch::ask_slurm("squeue --all --noheader --format=%i --jobs=" + id, 1);
  return answer ? std::optional(!answer->empty()) : std::nullopt;
}

// Whether this machine has a launcher in one of the folders, other than one that runs this command.
bool has_launcher_in(const std::set<std::string>& folders) {
  std::set<std::string> ancestors;
  for (std::string pid = std::to_string(::getppid()); ancestors.insert(pid).second;)
    pid = proc_field(std::atoi(pid.c_str()), "status", "PPid");
  return std::ranges::any_of(list_folder("/proc"), [&](const std::string& pid) {
    if (ancestors.contains(pid) ||
        !folders.contains(read_link(join("/proc", pid + "/cwd")).value_or("")))
      return false;
    std::ifstream words(join("/proc", pid + "/cmdline"));
    std::string name;
    std::string command;
    std::getline(std::getline(words, name, '\0'), command, '\0');
    name.erase(0, name.rfind('/') + 1);
    return name.starts_with("mpiexec") || name.starts_with("mpirun") ||
           (name == "tocsin" && command == "run");
  });
}

class Waiter {
 public:
  Waiter(std::vector<std::string> paths, const std::string& batch_job, bool takes_finished)
      : paths_(std::move(paths)),
        named_job_(batch_job.substr(0, batch_job.find('+'))),
        takes_finished_(takes_finished && batch_job.empty()),
        batch_jobs_{batch_job} {
    for (const std::string& path : paths_) look(path);  // Finds the runs that have already ended.
  }

  int run(Instant timeout) {
    bool is_second_look = false;
    for (Instant give_up = Clock::now() + start_patience;;) {
      const Instant began = Clock::now();
      ended_in_.clear();
      // The file that was pending is likely to be still.
      const auto pending = std::ranges::find_if_not(paths_, std::bind_front(&Waiter::look, this));
      std::ranges::rotate(paths_, pending);
      // A job has no journal while it starts, and may be about to write the files anew.
      const bool are_released =
          pending == paths_.end() && (ended_in_.empty() || !has_launcher_in(ended_in_));
      const bool is_sure = are_released && (ended_in_.empty() || is_second_look);
      tidy_up(is_sure);
      if (is_sure) return EXIT_SUCCESS;
      is_second_look = are_released;
      if (is_second_look) {
        std::this_thread::sleep_for(second_look);
        continue;
      }
      if (failure_.empty()) {
        give_up = began + end_patience;
      } else if (began >= std::min(give_up, timeout)) {
        const auto has_ended = [this](const std::string& id) { return is_in_slurm(id) == false; };
        if (std::ranges::all_of(batch_jobs_, has_ended) && !look(paths_.front()) &&
            !failure_.empty())
          throw Error(failure_);
        give_up = Clock::now() + start_patience;
      }
      if (began >= timeout) return timeout_status;
      const Instant now = Clock::now();
      std::this_thread::sleep_until(std::min(now + 100ms + 20 * (now - began), timeout));
    }
  }

 private:
  struct Home {
    JournalFolder folder;
    bool is_current = false;  // Its run has been seen to run, or to wait in Slurm's queue.
  };

  std::optional<bool> is_in_slurm(const std::string& id) {
    auto& [answer, expiry] = slurms_answers_[id];
    if (Clock::now() >= expiry) {
      answer = ask_if_in_slurm(id);
      expiry = Clock::now() + slurms_rest;
    }
    return answer;
  }

  // The id of an array names each of its tasks.
  [[nodiscard]] bool is_asked_for(const FinishedRun& run, bool is_current) const {
    if (named_job_.empty()) return is_current;
    return std::ranges::any_of(run.batch_jobs, [this](const std::string& id) {
      return id == named_job_ || id.starts_with(named_job_ + '_');
    });
  }

  // Whether the file is released. If not, and no job that runs can change that, it sets `failure_`.
  bool look(const std::string& path) {
    const std::string real = resolve_path(path);
    const std::optional<Status> file = status_of(real);
    if (file && !file->is_regular()) throw Error(path + " is not a regular file");
    const std::int64_t changed_ns = file ? last_change_of(*file) : INT64_MAX;
    is_vouched_for_ = is_held_back_ = false;
    failure_.clear();
    // Any run above these can hold the file back, but only the nearest can vouch for it.
    std::set<std::string> asked;
    std::vector<std::string> with_run;
    bool is_from_other_run = false;
    for (const std::string& start : {parent_of(real), parent_of(path), resolve_path(".")}) {
      for (std::string folder = resolve_path(start); asked.insert(folder).second;
           folder = parent_of(folder)) {
        const bool is_nearest = std::ranges::none_of(
            with_run, [&](auto& each) { return is_at_or_under(each, folder); });
        // These come first, since a run may end as soon as it has been asked.
        const auto [earlier, is_first_look] = earlier_starts_.try_emplace(folder);
        for (const auto& run :
             is_first_look ? finished_runs_in(folder) : std::vector<FinishedRun>())
          earlier->second.insert(run.begun_ns);
        if (ask_runs_in(folder, path, changed_ns, is_nearest)) with_run.push_back(folder);
        is_from_other_run |= ask_finished_runs_in(folder, real, changed_ns, is_nearest);
        if (folder == "/") break;
      }
    }
    if (with_run.empty() && is_from_other_run && takes_finished_) {
      ended_in_.insert(resolve_path("."));  // A launcher here may have been given --wdir.
      return true;
    }
    if (with_run.empty() && !is_vouched_for_) {
      failure_ = is_from_other_run
                     ? describe_other_run(path)
                     : fmt::format(
                           "{} {}, and no job with --protect runs in a folder above it, or "
                           "in this one",
                           path, file ? "is not from a run that has finished" : "does not exist");
    }
    return is_vouched_for_ && !is_held_back_;
  }

  [[nodiscard]] std::string describe_other_run(const std::string& path) const {
    if (!named_job_.empty()) return fmt::format("{} is not from Slurm's job {}", path, named_job_);
    return path +
           " is from a run that had ended before this command began\n"
           "  If that is the run that you mean, give --finished, or name it with --job.";
  }

  // Whether the file is from one that was not asked for.
  bool ask_finished_runs_in(const std::string& folder, const std::string& real,
                            std::int64_t changed_ns, bool may_vouch) {
    std::vector<FinishedRun> runs = finished_runs_in(folder);
    // An earlier build notes only the time of its end.
    const std::int64_t end_ns = last_end_in(folder, true);
    const bool is_unlisted = runs.empty() && changed_ns <= end_ns;
    if (const auto old = runs_of_old_builds_.find(folder); old != runs_of_old_builds_.end())
      runs.emplace_back(old->second).ended_ns = end_ns;
    bool is_from_other_run = is_unlisted;
    for (const FinishedRun& run : runs) {
      if (!may_vouch || !run.has_made(real, changed_ns)) continue;
      const bool is_current = !earlier_starts_.at(folder).contains(run.begun_ns);
      (is_asked_for(run, is_current) ? is_vouched_for_ : is_from_other_run) = true;
    }
    if (is_from_other_run && takes_finished_) ended_in_.insert(folder);
    return is_from_other_run;
  }

  // Whether any run of that working folder is unfinished, or has failed since the change.
  bool ask_runs_in(const std::string& folder, const std::string& path, std::int64_t changed_ns,
                   bool may_vouch) {
    if (::access(folder.c_str(), R_OK) != 0) return false;
    bool has_run = false;
    for (const std::string& name : Journal::files_in(folder, journal_prefix)) {
      std::optional<JournalFolder> found = JournalFolder::open(name);
      if (!found || Journal::files_in(found->path(), "home.").empty()) continue;
      has_run = true;
      const auto [entry, is_new] = homes_.try_emplace(name, Home{std::move(*found)});
      Home& home = entry->second;
      const Releases releases(home.folder.path());
      for (const std::string& each : is_new ? paths_ : std::span<std::string>())
        releases.ask_for(each);
      const FinishedRun run = releases.run_so_far();
      if (named_job_.empty()) batch_jobs_.insert(run.batch_jobs.begin(), run.batch_jobs.end());
      const auto is_queued = [this](const std::string& id) { return is_in_slurm(id) == true; };
      const bool runs = is_running(home.folder);
      home.is_current = home.is_current || (runs ? is_running(home.folder, /*needs_process=*/true)
                                                 : std::ranges::any_of(run.batch_jobs, is_queued));
      if (home.is_current && run.begun_ns != INT64_MAX && !releases.notes_written())
        runs_of_old_builds_[folder] = run;
      const Releases::Verdict verdict = releases.judge(path);
      const bool is_released = verdict == Releases::Verdict::released;
      const bool counts = is_asked_for(run, home.is_current || (takes_finished_ && !runs));
      is_vouched_for_ |= may_vouch && is_released && counts;
      is_held_back_ |= verdict == Releases::Verdict::pending;
      if (runs || (is_released && counts)) continue;
      failure_ = is_released
                     ? describe_other_run(path)
                     : fmt::format(
                           "the job has ended, and its run may yet change {}\n"
                           "  Wait again once it has been resumed. If it never will be, remove {}.",
                           path, name);
    }
    if (last_end_in(folder, false) >= changed_ns) {
      if (!has_run) failure_ = "a job has failed, and may have left " + path + " unfinished";
      return is_held_back_ = true;
    }
    return has_run;
  }

  // A request that came while the job removed its journal has kept that folder.
  void tidy_up(bool are_all_released) {
    std::erase_if(homes_, [&](const auto& entry) {
      const JournalFolder& home = entry.second.folder;
      for (const std::string& path : are_all_released ? paths_ : std::span<std::string>())
        Releases(home.path()).on_released(path);
      if (status_of(home.path(home.label())) || (errno != ENOENT && errno != ESTALE)) return false;
      home.remove();
      return true;
    });
  }

  std::vector<std::string> paths_;
  std::string named_job_;
  bool takes_finished_;
  std::set<std::string> batch_jobs_;  // While Slurm has one of them, the run may go on.
  std::map<std::string, std::pair<std::optional<bool>, Instant>> slurms_answers_;
  std::map<std::string, Home> homes_;  // Those that have the requests.
  // These two are by folder. The first has the runs that had finished at the first look.
  std::map<std::string, std::set<std::int64_t>> earlier_starts_;
  std::map<std::string, FinishedRun> runs_of_old_builds_;
  std::set<std::string> ended_in_;  // The folders where a new job would outdate what was found.
  // Of the last look.
  bool is_vouched_for_ = false;
  bool is_held_back_ = false;
  std::string failure_;
};

}  // namespace

int run_await(launch::Words words) {
  Instant timeout = Instant::max();
  std::string batch_job;
  bool takes_finished = false;
  bool wants_help = false;
  const std::vector<launch::Flag> flags{
      {{"--timeout"},
       {"TIME"},
       "Exit with 124 if the job is still at work by then",
       [&](launch::Words values) { timeout = Clock::now() + launch::parse_duration(values[0]); }},
      {{"--job"},
       {"ID"},
       "Take the word only of this job of Slurm's, which may be queued, or over",
       launch::text_into(batch_job)},
      {{"--finished"},
       {},
       "Also take that of a run that has already ended",
       [&](launch::Words) { takes_finished = true; }},
      {{"--help", "-h"}, {}, "Show this", [&](launch::Words) { wants_help = true; }}};
  std::vector<std::string> paths;
  for (; !(words = launch::parse_flags(flags, words)).empty(); words = words.subspan(1))
    paths.push_back(std::filesystem::current_path() / words.front());
  if (wants_help) {
    fmt::print(help_text, launch::describe_flags(flags));
    return EXIT_SUCCESS;
  }
  if (paths.empty()) throw Error("name the files to wait for");
  return Waiter(std::move(paths), batch_job, takes_finished).run(timeout);
}

}  // namespace tocsin::tools
