// After a restore, a job does again what it had done since its checkpoint. Somebody may take away
// or edit a file that this lost work had used, perhaps just because its result was there: a job
// sums its days into a month, and the user then archives the days. That may happen at any time
// until the job has used the file again, so each such file is looked at three times or more:
//
//   Before the undo           The restore is refused if a file that was read has gone, and a
//                             rollback also if it has changed. Otherwise the undo is asked to hold
//                             the results that it destroys (undo/earlier_results.hpp).
//   After the undo            Names that it has removed were the job's own, and are let go.
//   At each cut, and the end  A name that is still as it was, and that the job has used again, is
//                             let go. Once none is left, so are the held results.
//
// If a look misses something, and the restore is not refused, the job names it and goes on. Its
// earlier results are then kept until it has written the same again. A name that was only listed is
// never worth a refusal: OpenFOAM lists its results at each step. See journal/gone-inputs.md.
#pragma once

#include "snapshot/files/recording/changes.hpp"
#include "snapshot/files/recording/exemptions.hpp"
#include "snapshot/files/recording/read_log.hpp"
#include "snapshot/files/undo/forecast.hpp"
#include "snapshot/files/undo/name_history.hpp"

namespace tocsin::snapshot::files {

// Members throw Error. Those that return a list give warnings for the user.
class LostWork {
 public:
  // Whether a path that `host` has noted needs no look, as when it is on another disk than this.
  using IsExcused = std::function<bool(NodeId host, const std::string& path)>;
  enum class Restore : bool { rollback, resume };

  LostWork(Journals& journals, const Exemptions& exemptions, ReadLog& log, JobId job)
      : journals_(journals), exemptions_(exemptions), log_(log), job_(job) {}

  // For each of the job's calls. A folder's rename leaves a mark, since other hosts then
  // need the undo records to know what their paths were at the checkpoint.
  void before(const change::Change& change, std::uint64_t version);
  // Begins a restore to `version`, after which `nodes` run here.
  void reset(std::uint64_t version, std::set<NodeId> nodes);
  // Takes up what `node` has noted since then, oldest first.
  void add(std::span<const ReadLog::Note> notes, NodeId node, const IsExcused& is_excused);
  // Returns why the restore must be refused, if it must.
  [[nodiscard]] std::optional<std::string> before_undo(Forecast& forecast, Restore restore);
  // One host `leads`, in case another has missed a name and is lost.
  [[nodiscard]] std::vector<std::string> after_undo(bool leads);
  // While the processes are parked or gone, and the log still knows what they have used. There is
  // no `next_version` once the job is over for good.
  [[nodiscard]] std::vector<std::string> review(std::optional<std::uint64_t> next_version);
  // For a job that has ended. If that `is_final`, this host stands in for the others, since it may
  // remove their notes.
  [[nodiscard]] std::vector<std::string> review_for_all(const IsExcused& is_excused, bool is_final);

 private:
  enum class Finding : std::uint8_t { intact, unknown, by_job, gone, replaced, changed };

  struct Need : ReadLog::Needed {
    NodeId node{};
    bool is_fresh = false;  // It has been used since the last undo, so the records tell its story.
    bool is_alias = false;  // Its path leads through a symbolic link.
    bool is_read = false;
    bool is_older = false;    // The file that was read was there at a checkpoint.
    bool is_watched = false;  // Otherwise a slower run might have missed it too.
    bool may_be_new = true;
    Finding finding = Finding::intact;
    std::string found_at;  // If it is intact.
  };

  [[nodiscard]] Finding look_for(Need& need, bool trusts_time);
  void look_afresh();
  [[nodiscard]] bool is_there(const std::string& path);
  [[nodiscard]] Finding judge(Need& need, NameHistory& history, Forecast& forecast);
  void judge_all(Forecast& forecast, bool needs_records);
  [[nodiscard]] std::vector<std::string> settle();
  void save() const;

  Journals& journals_;
  const Exemptions& exemptions_;
  ReadLog& log_;
  JobId job_;
  std::uint64_t version_ = 0;  // Of the last restore or review.
  std::optional<std::uint64_t> marked_version_;
  std::vector<Need> needs_;
  std::set<NodeId> nodes_;
  std::set<NodeId> askers_;  // Those for which the results may be held.
  bool is_undoing_ = false;
  bool has_missed_ = false;                         // Before the undo.
  std::map<std::string, std::size_t> look_counts_;  // By folder, in one round of looks.
  std::set<std::string> listed_;                    // Likewise.
};

}  // namespace tocsin::snapshot::files
