// Finds the runs that may write a file by their journals, and asks each (journal/releases.hpp).
#include "tools/await.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>

#include <filesystem>
#include <fstream>
#include <thread>

#include "snapshot/files/journal/journal.hpp"
#include "snapshot/files/journal/releases.hpp"
#include "snapshot/files/tracee.hpp"

namespace tocsin::tools {
namespace {

using namespace snapshot::files;

constexpr int timeout_status = 124;       // As of timeout(1).
constexpr Duration start_patience = 10s;  // For a job that is still starting.
constexpr Duration end_patience = 3s;     // For a script's next job.
constexpr Duration second_look = 500ms;   // For a shell that is about to start mpiexec.

constexpr std::string_view help_text = R"(Usage: tocsin await FILE... [FLAGS]

Waits until a job that runs with --protect has closed these files, and no rollback or resume can
change them. They need not exist yet. It fails if the job ends first without that.

It works on any machine that has the job's working folder, such as a login node. Run it in that
folder, unless the files lie below it.

The files of a run that has finished count as final until the next job shows. That is at once if
mpiexec runs in that folder on this machine, or --job names it. A job that is queued, starts later
or elsewhere, or fails to start cannot be told from none, so remove the old outputs first.

{}
Examples:
  tocsin await out/day3.nc && ./make-maps out/day3.nc
)";

bool is_recent(const std::string& path) {
  return wall_clock_ns() - status_of(path).value_or(Status{}).stamp.modified_ns < 2min / 1ns;
}

// Whether a node may still be alive. Only on a local disk does its lock tell for sure. The other
// signs are those of a job with a checkpoint folder (run_marks.hpp).
bool is_running(const JournalFolder& home) {
  const auto marks = [&](const std::string& kind) { return Journal::files_in(home.path(), kind); };
  const std::vector<std::string> leases = marks("held.");
  return std::ranges::any_of(marks("writer."), [&](const std::string& fence) {
    const std::string writer = fence.substr(fence.rfind('.') + 1) + '.';
    const std::optional<Status> status = status_of(fence);
    if (!status || status->stamp.size > 0) return false;
    if ((status->attributes.mode & S_IXUSR) != 0 && !is_networked(home.path()))
      return ::flock(Descriptor(::open(fence.c_str(), O_RDONLY)).get(), LOCK_EX | LOCK_NB) != 0;
    if (marks("place.").empty()) return true;
    if (marks("active." + writer).empty())
      return is_recent(fence) && marks("stopped." + writer).empty();
    return leases.empty() || std::ranges::any_of(leases, is_recent);
  });
}

// The batch job that this command runs in may be waiting for it.
bool is_in_slurm(const std::string& id) {
  const char* own = std::getenv("SLURM_JOB_ID");
  if (id.empty() || id.find_first_not_of("0123456789_+") != id.npos || (own && id == own))
    return false;
  const std::string command =
      fmt::format("squeue --noheader --jobs={} 2>/dev/null | grep -q .", id);
  return std::system(command.c_str()) == 0;  // NOLINT(cert-env33-c): it holds only a job's id.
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
  Waiter(std::vector<std::string> paths, const std::string& batch_job)
      : paths_(std::move(paths)), named_job_(batch_job), batch_jobs_{batch_job} {}

  int run(Instant timeout) {
    bool is_second_look = false;
    for (Instant give_up = Clock::now() + start_patience;;) {
      const Instant began = Clock::now();
      ended_in_.clear();
      // The file that was pending is likely to be still.
      const auto pending = std::ranges::find_if_not(paths_, std::bind_front(&Waiter::look, this));
      std::ranges::rotate(paths_, pending);
      const bool are_released = pending == paths_.end() && !is_next_job_coming();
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
        if (std::ranges::none_of(batch_jobs_, is_in_slurm)) throw Error(failure_);
        give_up = Clock::now() + start_patience;
      }
      if (began >= timeout) return timeout_status;
      const Instant now = Clock::now();
      std::this_thread::sleep_until(std::min(now + 100ms + 20 * (now - began), timeout));
    }
  }

 private:
  // A job has no journal while it starts, and may be about to write a finished run's files anew.
  bool is_next_job_coming() {
    if (ended_in_.empty()) return false;
    if (Clock::now() < queued_until_ || has_launcher_in(ended_in_)) return true;
    if (!homes_.empty() || !is_in_slurm(named_job_)) return false;
    queued_until_ = Clock::now() + start_patience;  // Spares Slurm a question at each look.
    return true;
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
    bool has_finished = false;
    for (const std::string& start : {parent_of(real), parent_of(path), resolve_path(".")}) {
      for (std::string folder = resolve_path(start); asked.insert(folder).second;
           folder = parent_of(folder)) {
        const bool is_nearest = std::ranges::none_of(
            with_run, [&](auto& each) { return is_at_or_under(each, folder); });
        if (ask_runs_in(folder, path, changed_ns, is_nearest)) {
          with_run.push_back(folder);
        } else if (is_nearest && last_end_in(folder, true) >= changed_ns) {
          has_finished = true;
          ended_in_.insert(folder);
        }
        if (folder == "/") break;
      }
    }
    if (with_run.empty() && has_finished) {
      ended_in_.insert(resolve_path("."));  // A launcher here may have been given --wdir.
      return true;
    }
    if (with_run.empty()) {
      failure_ =
          fmt::format("{} {}, and no job with --protect runs in a folder above it, or in this one",
                      path, file ? "is not from a run that has finished" : "does not exist");
    }
    return is_vouched_for_ && !is_held_back_;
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
      const auto [entry, is_new] = homes_.try_emplace(name, std::move(*found));
      const Releases releases(entry->second.path());
      for (const std::string& each : is_new ? paths_ : std::span<std::string>())
        releases.ask_for(each);
      for (const std::uint64_t id : releases.batch_jobs()) batch_jobs_.insert(std::to_string(id));
      const Releases::Verdict verdict = releases.judge(path);
      is_vouched_for_ |= may_vouch && verdict == Releases::Verdict::released;
      is_held_back_ |= verdict == Releases::Verdict::pending;
      if (verdict == Releases::Verdict::released || is_running(entry->second)) continue;
      failure_ = fmt::format(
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
      const JournalFolder& home = entry.second;
      for (const std::string& path : are_all_released ? paths_ : std::span<std::string>())
        Releases(home.path()).on_released(path);
      if (status_of(home.path(home.label())) || (errno != ENOENT && errno != ESTALE)) return false;
      home.remove();
      return true;
    });
  }

  std::vector<std::string> paths_;
  std::string named_job_;
  Instant queued_until_;
  std::set<std::string> batch_jobs_;            // While Slurm has one of them, the run may go on.
  std::map<std::string, JournalFolder> homes_;  // Those that have the requests.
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
  bool wants_help = false;
  const std::vector<launch::Flag> flags{
      {{"--timeout"},
       {"TIME"},
       "Exit with 124 if the job is still at work by then",
       [&](launch::Words values) { timeout = Clock::now() + launch::parse_duration(values[0]); }},
      {{"--job"},
       {"ID"},
       "Slurm's id of a job that has yet to start",
       launch::text_into(batch_job)},
      {{"--help", "-h"}, {}, "Show this", [&](launch::Words) { wants_help = true; }}};
  std::vector<std::string> paths;
  for (; !(words = launch::parse_flags(flags, words)).empty(); words = words.subspan(1))
    paths.push_back(std::filesystem::current_path() / words.front());
  if (wants_help) {
    fmt::print(help_text, launch::describe_flags(flags));
    return EXIT_SUCCESS;
  }
  if (paths.empty()) throw Error("name the files to wait for");
  return Waiter(std::move(paths), batch_job).run(timeout);
}

}  // namespace tocsin::tools
