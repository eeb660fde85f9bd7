#pragma once

#include <functional>
#include <set>

#include "snapshot/files/undo/distant_names.hpp"
#include "snapshot/files/undo/folder_steps.hpp"
#include "snapshot/files/undo/history.hpp"
#include "snapshot/files/undo/other_writers.hpp"
#include "snapshot/files/undo/place.hpp"
#include "snapshot/files/undo/removal_bin.hpp"
#include "snapshot/files/undo/renewals.hpp"
#include "snapshot/files/undo/rescue.hpp"

namespace tocsin::snapshot::files {

// One pass through a history, newest step first. It may be interrupted anywhere, so it logs its
// progress: a step by path must not be repeated once an older one has been undone. A run of steps
// on contents can be.
//
// A lost node may still change the files that it was in the midst of writing, or had mapped, when
// it wakes or from its cache. Each of those is replaced by a copy, which leaves the node writing to
// a file in the kept folder. So is each that it had locked exclusively, or still has a shared lock
// on. A named pipe that it had open is made anew.
class Pass {
 public:
  // `may_wake` has the writers that are lost, but not known to be dead.
  Pass(const Journal& journal, const History& history, Rescue& rescue, std::uint64_t version,
       std::uint64_t round, std::set<std::string> may_wake, std::map<FileId, Stamp> audited,
       std::set<FileId> kept_by_others);

  // Undoes the history, and removes it from the journal. Throws Error.
  void run();

 private:
  void undo(const History::Step& step);
  void undo_burst(const History::Step& step, const BurstStart& burst);
  void undo_creation(const History::Step& step, const Created& created);
  void undo_bytes(const History::Step& step);
  void undo_time(const History::Step& step, OldTime old);
  void undo_removal(const History::Step& step, Removed removed);
  void copy_back(const History::Step& step, Removed removed);
  void undo_rename(const History::Step& step, Renamed renamed);
  template <typename Kind>
  void undo_by_path(const History::Step& step, const Kind& record);
  // These use only calls that fail once this node is fenced (removal_bin.hpp), so its loss in one
  // ends no job. They return false, and change nothing, for a step that needs any other call.
  [[nodiscard]] bool reverse_revocably(const Created& created);
  [[nodiscard]] bool reverse_revocably(const Removed& removed) const;
  [[nodiscard]] bool reverse_revocably(const Renamed& renamed) const;
  [[nodiscard]] std::optional<Sighting> folder_without(const History::Step& step,
                                                       const std::string& path,
                                                       const std::optional<Sighting>& found) const;
  void restore_folder(const std::string& path, const std::optional<Sighting>& folder);
  void undo_contents(const History::Step& step, const std::string& path, std::uint64_t size_needed,
                     const std::function<void(int file)>& restore);
  void replace_if_exposed(const History::Step& step, const std::string& path,
                          std::uint64_t size_needed);
  void free_lock(const History::Step& step, const Locked& locked);
  void check_as_audited(const Status& status, const std::string& path);
  void check_as_audited(const std::string& path);
  [[nodiscard]] Descriptor hold(const History::Step& step, const std::string& path) const;
  void replace(const History::Step& step, const std::string& path, std::uint64_t size_needed);
  void relink_in_other_versions(const std::string& path, FileId replaced);
  void free_pipe(const Locked& locked, const Status& status);
  void put_in_place(const std::string& path, const std::function<FileId(const Place&)>& make,
                    const std::function<bool()>& is_up_to_date);
  [[nodiscard]] bool is_written_by_lost_node(FileId id, const std::string& path) const;
  void check_no_other_writer(const std::string& path);
  [[nodiscard]] bool is_copy(const std::string& path) const;
  void by_path(const std::string& path, const std::function<void()>& action);
  void log_restoring(FileId id);
  void commit_progress();
  void remove_history();

  const Journal& journal_;
  const History& history_;
  Rescue& rescue_;
  std::uint64_t version_;
  std::set<std::string> may_wake_;
  std::map<FileId, Stamp> audited_;  // The files that this pass has yet to touch.
  std::set<FileId> kept_by_others_;
  std::string progress_path_;
  std::optional<LogWriter> progress_;
  RemovalBin bin_{journal_};
  std::map<std::size_t, std::uint64_t> remainders_;  // By log. Those that are not logged yet.
  std::set<std::string> unsynced_;
  std::set<FileId> copies_;
  Renewals renewals_;
  std::optional<std::multimap<std::string, OtherWriter>> other_writers_;
  FolderSteps folder_steps_{journal_};
  DistantNames distant_names_{history_};
  std::set<FileId> restoring_;
  Instant restoring_committed_;
  // The writers of interrupted undos, while this one is in the run of steps that they were in.
  std::vector<std::string> predecessors_;
};

}  // namespace tocsin::snapshot::files
