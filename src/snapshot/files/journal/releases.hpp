// Decides when a file is *released*: the job has closed it, and no rollback can change it.
//
// The *floor* is the checkpoint before which the undo records are gone. No rollback, resume or
// rewind can go behind it. A file is released if
//
//   no process held it at the floor, or at any later checkpoint,
//   its ctime is from before the floor, and
//   no undo record names it, or makes, moves or removes a folder or a link on the way to it.
//
// `tocsin await` and the job share only the home journal, so the command works wherever that is:
//
//   begun                   Its time is the start of the run.
//   batch.ID                A job of the run was in that batch job of Slurm's.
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

namespace tocsin::snapshot::files {

struct HeldList {
  std::uint64_t node_count = 0;  // The logical nodes on this host, and in the whole job.
  std::uint64_t job_node_count = 0;
  std::vector<std::uint64_t> inodes;  // Of the files that are open or mapped.

  static auto fields(auto& self) {
    return std::tie(self.node_count, self.job_node_count, self.inodes);
  }
};

// Its members may run on any thread. Paths are absolute.
class Releases {
 public:
  enum class Verdict : std::uint8_t {
    pending,
    predates_run,  // It would be released, but the run has yet to write it.
    released,
  };

  // `home` leads to a home journal.
  explicit Releases(std::string home) : home_(std::move(home)) {}

  // These four are for the command. All but the first throw Error.
  [[nodiscard]] Verdict judge(const std::string& path) const;
  void ask_for(const std::string& path) const;
  void on_released(const std::string& path) const;
  [[nodiscard]] std::set<std::uint64_t> batch_jobs() const;

  // The rest is for the job, which no failure here may harm.
  void note_start(bool is_afresh) const;
  // Empty if nobody has awaited a file. Otherwise the version that the floor should reach, or 0.
  [[nodiscard]] std::optional<std::uint64_t> wanted_floor() const;
  void note_held(std::uint64_t version, const std::string& writer, const HeldList& held) const;
  // The awaited files that have been released since the last call.
  [[nodiscard]] std::vector<std::string> take_released() const;

 private:
  std::string home_;
  std::string requests_ = join(home_, "awaited");
};

// Not every file system has a ctime.
[[nodiscard]] inline std::int64_t last_change_of(const Status& file) {
  return file.changed_ns != 0 ? file.changed_ns : file.stamp.modified_ns;
}

// A run that ends for good loses its journal, and so notes the time on its working folder instead.
void note_end(const std::string& folder, bool has_succeeded);
// Zero if no run has ended so.
[[nodiscard]] std::int64_t last_end_in(const std::string& folder, bool has_succeeded);

}  // namespace tocsin::snapshot::files
