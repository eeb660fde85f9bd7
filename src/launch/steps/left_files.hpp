// A skipped step does not run, so it has to make up for what was undone between two runs of its
// script. It keeps copies of two kinds of file, as it has left them:
//
//   The file                                         Is undone by        The copy is made by
//   was made in $TMPDIR, /tmp or /dev/shm            the scheduler       each node, at its end
//   holds an earlier step's output, as by `>input`,  the shell, and that mpiexec, when the step
//   and this step has changed it                     step's skip         ends or stops
//
// A copy goes back only over what the step had found there, so no other bytes are destroyed.
// These functions throw Error.
#pragma once

#include "launch/options.hpp"
#include "launch/steps/delivery.hpp"

namespace tocsin::launch {

class LeftFiles {
 public:
  // `records` are those of the step's neighbours, and `own` stays in use.
  LeftFiles(const OwnFolder& folder, const RunOptions& options, const StepRecords& records,
            StepRecord& own);

  // For a skip or a resume. It is refused if a file is not as this step has found or left it, and
  // is among `uses.written_from`.
  void put_back(const OtherUses& uses) const;
  // Call these around a job. The first returns the files that its nodes are to watch.
  [[nodiscard]] std::vector<std::string> begin();
  void end();

 private:
  const OwnFolder& folder_;
  const RunOptions& options_;
  StepRecord& own_;
  std::set<std::string> captured_;               // By the steps that came before.
  FileArchive temporary_;                        // Likewise, what they have left in such places.
  std::multimap<std::string, FileState> known_;  // As they have left those, or have found them.
  std::vector<FileState> at_begin_;
};

// What the step in `folder` has changed of earlier steps' output. See OtherUses::changed_to.
[[nodiscard]] std::multimap<std::string, Digest> changes_by_step(const OwnFolder& folder,
                                                                 std::uint32_t host);

// Notes the files that differ from when it was made. A node calls it before each checkpoint counts,
// so that a resume after a crash knows of a change that has no copy.
[[nodiscard]] std::function<void()> watch_for_changes(const std::string& folder,
                                                      const std::vector<std::string>& paths);

// For a skip, on each host: puts back what its nodes had left in places that have been cleaned.
// Without `host`, all nodes are on this machine.
void put_back_temporary_files(const RunOptions& options, std::optional<std::size_t> host);

}  // namespace tocsin::launch
