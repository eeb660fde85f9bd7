#pragma once

#include <functional>
#include <set>

#include "snapshot/files/undo/distant_names.hpp"
#include "snapshot/files/undo/harmless_calls.hpp"
#include "snapshot/files/undo/replacer.hpp"

namespace tocsin::snapshot::files {

// One pass through a history, newest step first. It may be interrupted anywhere, and another node
// then goes on from its progress log.
class Pass {
 public:
  // What the fencing and the audit have found.
  struct Findings {
    std::set<std::string> may_wake;   // The writers that are lost, but not known to be dead.
    std::map<FileId, Stamp> stamps;   // Of the files, when they were audited.
    std::set<FileId> kept_by_others;  // New files to which somebody else has made a hard link.
    IsIgnored is_ignored;
  };

  // Both throw Error.
  Pass(const Journal& journal, const History& history, Rescue& rescue, const Undo& request,
       Findings findings);
  // Undoes the history, and removes it from the journal.
  void run();

 private:
  void find_predecessors(const History::Step& step);
  void undo(const History::Step& step);
  void undo_burst(const History::Step& step, const BurstStart& burst);
  void undo_creation(const History::Step& step, const Created& created);
  void undo_time(const History::Step& step, OldTime old);
  void undo_removal(const History::Step& step, Removed removed);
  void copy_back(const History::Step& step, Removed removed);
  [[nodiscard]] bool prepare_return(const History::Step& step, const Renamed& renamed);
  void remove_own_arrival(const History::Step& step, const Renamed& renamed);
  void bring_back(const History::Step& step, const RemovedIgnored& removed);
  void undo_move(const MovedByCopy& moved);
  void undo_moves_by_two_nodes();
  void cut_additions(const std::string& path, const Sighting& moved);
  void undo_rename(const History::Step& step, Renamed renamed);
  template <typename Kind>
  void undo_by_path(const History::Step& step, const Kind& record);
  [[nodiscard]] bool may_wake(const History::Interruption* undo) const;
  void escape_late_reset(const History::Step& step, const std::string& path);
  [[nodiscard]] std::optional<Sighting> folder_without(const History::Step& step,
                                                       const std::string& path,
                                                       const std::optional<Sighting>& found) const;
  void undo_contents(const History::Step& newest);
  [[nodiscard]] bool has_ended(const History::Step& step) const;
  // Calls `change` while the file at `path` is out of reach by that name (aside.hpp).
  void aside(const History::Step& step, const std::string& path,
             const std::function<void()>& change);
  void restore_run(const History::Step& newest, int file, const std::string& path);
  void finish();
  void finish_share();
  void remove_history();
  void remove_share();
  void remove_from_journal(const std::string& path);

  const Journal& journal_;
  const History& history_;
  Rescue& rescue_;
  std::uint64_t version_;
  std::set<std::string> may_wake_;
  std::set<FileId> kept_by_others_;
  IsIgnored is_ignored_;
  std::set<const History::Step*> undone_early_;  // Together with a newer step of their run.
  std::set<FileKey> made_ignored_;
  std::set<std::pair<FileKey, Stamp>> left_ignored_;
  std::map<std::pair<FileKey, Stamp>, Stamp> found_ignored_;  // See LeftIgnored::found.
  std::map<FileKey, FileKey> successors_;  // Of the removed files that this undo has made anew.
  std::pair<std::size_t, std::uint64_t> exchange_;  // The log and the call of the last one.
  RemovalBin bin_{journal_};                        // Before `progress_`, which checks the fence.
  ProgressLog progress_;
  Renewals renewals_;
  Replacer replacer_;
  FolderSteps folder_steps_{journal_};
  HarmlessCalls harmless_{journal_, bin_, progress_, folder_steps_};
  DistantNames distant_names_{history_};
  // The interrupted undos, while they may have been in the current step. An undo commits before
  // each step by path. So it may have finished the first that is left, and the steps on contents
  // after that, but has not begun the second.
  std::vector<const History::Interruption*> predecessors_;
  // How many of each one's steps by path this pass has begun.
  std::map<const History::Interruption*, std::size_t> steps_by_path_;
};

}  // namespace tocsin::snapshot::files
