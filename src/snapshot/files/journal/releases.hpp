// Decides when a file is *released*: the job has closed it, and no rollback can change it.
//
// The *floor* is the checkpoint before which the undo records are gone. No rollback, resume or
// rewind can go behind it. A file is released if
//
//   no process held it at the floor, or at any later checkpoint,
//   its ctime is from before the floor,
//   no undo record names it, or makes, moves or removes a folder or a link on the way to it, and
//   the run has made it or opened it for writing, and it has been modified since the run began.
//
// `tocsin await` and the job share only the home journal, so the command works wherever that is:
//
//   begun                   Its time is the start of the run.
//   batch.ID                A job of the run was in that batch job of Slurm's.
//   written.WRITER          Checksums of the paths that that host's processes have written to.
//   awaited/                The command makes it. From then on each cut writes the lists below.
//   awaited/file.HASH       The path of a file that is awaited. It becomes `released.HASH` if the
//                           command is the first to find it so.
//   awaited/wanted.VERSION  An awaited file needs only the floor to reach that version.
//   VERSION/held.WRITER     What that host held at that cut.
//
// See journal/await.md.
#pragma once

#include <set>

#include "snapshot/files/journal/journal_folder.hpp"
#include "snapshot/files/recording/changes.hpp"

namespace tocsin::snapshot::files {

struct HeldList {
  std::uint64_t node_count = 0;  // The logical nodes on this host, and in the whole job.
  std::uint64_t job_node_count = 0;
  std::vector<std::uint64_t> inodes;  // Of the files that are open or mapped.

  static auto fields(auto& self) {
    return std::tie(self.node_count, self.job_node_count, self.inodes);
  }
};

// A run that has succeeded loses its journal, and leaves this on its working folder instead.
struct FinishedRun {
  std::int64_t begun_ns = 0;
  std::int64_t ended_ns = 0;
  std::set<std::string> batch_jobs;
  // Checksums of the awaited paths that somebody else wrote to meanwhile, as `tee` does.
  std::set<std::uint64_t> foreign;

  // `real` has no links, and `changed_ns` is its ctime.
  [[nodiscard]] bool has_made(const std::string& real, std::int64_t changed_ns) const;
};

// Its const members may run on any thread. Paths are absolute.
class Releases {
 public:
  enum class Verdict : std::uint8_t {
    pending,
    unwritten,  // It would be released, but the run has yet to write it.
    released,
  };

  // `home` leads to a home journal.
  explicit Releases(std::string home) : home_(std::move(home)) {}

  // These are for the command. All but the first throw Error.
  [[nodiscard]] Verdict judge(const std::string& path) const;
  void ask_for(const std::string& path) const;
  void on_released(const std::string& path) const;
  // It has no end yet. The batch jobs are named by their ids, and a task of an array also as 12_3.
  [[nodiscard]] FinishedRun run_so_far() const;
  // False for the journal of a build that noted neither that nor its finished runs.
  [[nodiscard]] bool notes_written() const;

  // The rest is for the job, which no failure here may harm.
  void note_start(bool is_afresh) const;
  void on_change(const change::Change& change);
  void on_written(const std::string& path);
  // Adds to the journal what those two have learnt since the last call.
  void note_written(const std::string& writer);
  // Follows all hosts' last `note_written`. `printed_to` has the inodes of the job's own output.
  void note_success(const std::vector<std::uint64_t>& printed_to) const;
  // Empty if nobody has awaited a file. Otherwise the version that the floor should reach, or 0.
  [[nodiscard]] std::optional<std::uint64_t> wanted_floor() const;
  void note_held(std::uint64_t version, const std::string& writer, const HeldList& held) const;
  // The awaited files that have been released since the last call.
  [[nodiscard]] std::vector<std::string> take_released() const;

 private:
  [[nodiscard]] bool has_written(const std::string& real) const;

  std::string home_;
  std::string requests_ = join(home_, "awaited");
  std::set<std::uint64_t> known_;  // Of late, so that the journal has few of them twice.
  std::vector<std::uint64_t> unnoted_;
};

// Not every file system has a ctime.
[[nodiscard]] inline std::int64_t last_change_of(const Status& file) {
  return file.changed_ns != 0 ? file.changed_ns : file.stamp.modified_ns;
}

// A run that ends for good loses its journal, and so notes the time on its working folder instead.
void note_end(const std::string& folder, bool has_succeeded);
// These two trust only a folder of the user's own, or the one in which the command runs. The first
// gives zero if no run has ended so. The second gives the latest few, the oldest first.
[[nodiscard]] std::int64_t last_end_in(const std::string& folder, bool has_succeeded);
[[nodiscard]] std::vector<FinishedRun> finished_runs_in(const std::string& folder);

}  // namespace tocsin::snapshot::files
