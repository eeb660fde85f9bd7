#pragma once

#include "snapshot/files/journal/record_budget.hpp"
#include "snapshot/files/journal/releases.hpp"
#include "snapshot/files/journal/run_marks.hpp"
#include "snapshot/files/recording/held_inodes.hpp"
#include "snapshot/files/recording/input_checks.hpp"
#include "snapshot/files/recording/inputs.hpp"
#include "snapshot/files/recording/inquiry.hpp"
#include "snapshot/files/recording/local_links.hpp"
#include "snapshot/files/recording/lost_work.hpp"
#include "snapshot/files/recording/output_links.hpp"
#include "snapshot/files/recording/outputs.hpp"
#include "snapshot/files/recording/own_views.hpp"
#include "snapshot/files/recording/parted_nodes.hpp"
#include "snapshot/files/recording/reconciler.hpp"
#include "snapshot/files/recording/software.hpp"
#include "snapshot/files/recording/waived_files.hpp"
#include "snapshot/files/undo/forecast.hpp"
#include "snapshot/files/undo/sharing.hpp"
#include "snapshot/tracer/nameless_files.hpp"
#include "snapshot/tracer/tracer.hpp"

namespace tocsin::snapshot::files {

// All that the tracer's process knows of one node's files, and what it does for each request.
class NodeFiles {
 public:
  struct Work {
    Answer answer;
    // If set, it has to run before the answer is sent. It may take long, and may run on another
    // thread while the tracer goes on. It throws Error.
    std::function<void()> rest;
    std::function<void(Answer&)> amend;  // If set, it runs after `rest`, on the same thread.
  };

  // `report` gets all but answers. Throws Error.
  NodeFiles(const Settings& settings, OffsetTable offsets,
            const std::function<void(const Report&)>& report);

  [[nodiscard]] Tracer& tracer() { return tracer_; }
  [[nodiscard]] Contents& contents() { return recorder_.contents(); }
  [[nodiscard]] ReadLog& read_log() { return read_log_; }
  [[nodiscard]] NameLocks& name_locks() { return name_locks_; }
  // False while the request has to wait for a call that is under way. Throws Error.
  [[nodiscard]] bool can_serve(const Request& request);
  // Empty if the home journal can be used.
  [[nodiscard]] std::optional<HomeFailed> probe_home();
  // Throws Error.
  [[nodiscard]] Work serve(const Request& request);

  // The job needs room, so the results that are held only in case give way.
  void on_full_disk();
  void before_attaching() {
    if (outputs_.is_durable()) marks_.before_first_process();
  }
  void mark_end() {
    if (outputs_.is_durable()) contents().needed().leave_spares();
    marks_.on_end();
    for (const auto& [folder, journal] : journals_.opened()) {
      if (tracer_.is_idle()) journal.on_end();
    }
  }

 private:
  Work on(const Cut& cut);
  Work on(const Carry& carry);
  Work on(const CheckParting& check);
  Work on(const CheckArrival& check);
  Work on(const Sync& sync);
  Work on(const ReadInputs& request);
  Work on(const TakeRecords& request);
  Work on(const Expect& expect);
  Work on(const Confer& round);
  Work on(const CheckInputs& check);
  Work on(const Quiesce& quiesce);
  Work on(const Foresee& foresee);
  Work on(const CheckFallback& check);
  Work on(const ShareUndo& request);
  Work on(const Undo& request);
  Work on(const Refresh& refresh);
  Work on(const Running& running);
  Work on(const Join& join);
  Work on(const Learn& learn);
  Work on(const UseJournal& use);
  Work on(const Forget& forget);
  Work on(const Leave& leave);
  Work on(const ListKept& list);
  Work on(const Finish& finish);
  Work on(const SampleStacks& wanted);

  void before_recording(const change::Change& change, pid_t thread);
  void adopt_empty_folders(std::span<const HeldFile> held);
  void survey_disks();
  void on_executed(pid_t process);
  void adopt_contents(const std::string& folder, NodeId node);
  [[nodiscard]] bool stands_in_for(const change::Change& change, pid_t thread);
  [[nodiscard]] Tracer::Views views_for(std::span<const NodeRecord> records);
  void take_reads(const Quiesce& quiesce, std::span<const Quiesce::Block> blocks);
  void take_earlier_reads();
  void reclaim_outputs(NodeRecord& record);
  // Empty unless the restore goes back past a checkpoint that the journal still has.
  [[nodiscard]] std::optional<std::set<std::string>> read_since_rewound();
  [[nodiscard]] std::vector<NodeId> nodes() const;
  void drop_cached_paths();
  // Says whether a path that another host has noted is on another disk than here.
  [[nodiscard]] LostWork::IsExcused is_elsewhere() const;
  void on_lookup(const Lookup& lookup, pid_t thread);
  void on_change(const Journal& journal, const std::string& path);
  // Empty for a process that is still being restored.
  [[nodiscard]] std::optional<NodeId> node_of(pid_t thread);
  [[nodiscard]] std::optional<NodeId> node_of_new_family(pid_t first) const;
  [[nodiscard]] std::vector<NodeRecord> first_records() const;
  void start_afresh(std::vector<Quiesce::Block> blocks);
  [[nodiscard]] std::vector<HeldFile> held_files();
  // Returns the same.
  std::vector<HeldFile> hold_needed_files();
  void take_up(std::span<const NodeRecord> records);
  void for_each_to_undo(const Undo& request, const std::function<decltype(rehearse_undo)>& action);
  // Returns it. The files are now as that version has them.
  Bytes note_manifest(std::uint64_t version);
  // Returns the floor that the awaited files need, or 0.
  [[nodiscard]] std::uint64_t note_held_if_awaited(std::uint64_t version);
  [[nodiscard]] std::vector<OutputPages::Page> save_outputs(const Cut& cut);
  void carry_over(pid_t process, const std::multimap<std::uint64_t, Contents::Mapped>& mapped,
                  const std::set<FileId>& locked);

  std::function<void(const Report&)> report_;
  JobId job_;
  NodeId host_;
  std::string checkpoint_folder_;
  std::string unchanged_input_;  // The path of standard input, until a note says that it changes.
  NamelessFiles nameless_;
  Journals journals_;
  RunMarks marks_;
  Releases releases_{journals_.home().path()};
  HeldList held_list_;
  bool runs_rank_zero_ = false;
  RecordBudget record_budget_;
  std::optional<std::uint64_t> unmarked_version_;  // Of the last cut, until it is synced.
  Exemptions exemptions_;
  Residents residents_;
  Ledger ledger_{journals_};
  OwnedPaths owned_;
  StagedEntries staged_{journals_.home(), residents_, exemptions_, ledger_, owned_, job_};
  OwnViews views_;
  LocalLinks links_{residents_, exemptions_, owned_, staged_};
  PartedNodes parted_{journals_.home(), residents_, exemptions_, job_, host_};
  CarriedFiles carried_{journals_, residents_, exemptions_};
  Reconciler reconciler_{journals_, ledger_, exemptions_, job_};
  ReadLog read_log_;
  Inputs inputs_;
  LostWork lost_work_{journals_, exemptions_, read_log_, job_};
  // Why no rollback may go on. It outlasts the notes, in case the agent drops the first answer.
  std::optional<std::string> objection_;
  Software software_{residents_, exemptions_, owned_, staged_, read_log_};
  WaivedFiles waived_{exemptions_};
  OutputLinks output_links_{journals_, exemptions_};
  Outputs outputs_;
  Recorder recorder_;
  NameLocks name_locks_;
  Tracer tracer_;
  std::optional<Forecast> forecast_;
  HeldInodes held_inodes_{journals_, exemptions_, job_};
  Sharing sharing_{job_, journals_};
  std::optional<InputChecks> checks_;     // During a restore.
  std::optional<Inquiry> inquiry_;        // During a resume.
  std::vector<OutputPages::Page> pages_;  // Of the last cut.
  std::vector<NodeRecord> records_;       // Of the last cut, as yet without their inputs.
  std::vector<InputReading> readings_;  // Only the worker's thread touches them during ReadInputs.
  std::vector<InputReading> staged_readings_;  // Likewise.
  bool is_leaving_ = false;                    // At the last cut.
  std::set<FileId> marked_mappings_;           // See `mapping_mark`.
  std::vector<Quiesce::Block> blocks_;         // Those that run here.
  // By first process. They began from the job's start.
  std::map<pid_t, std::optional<NodeId>> new_families_;
  std::optional<std::uint64_t> last_cut_;  // Its version.
  std::size_t surveyed_host_count_ = 1;
  bool has_quiesced_ = false;
  bool may_have_run_ = false;  // Whether any rank of the job has, on any host.
  bool has_refreshed_ = false;
  bool notes_software_ = false;  // A node that moves may find other local disks.
  std::uint64_t version_ = 0;    // Of the last cut or restore.
  std::uint64_t quiesced_version_ = 0;
  std::uint64_t undo_round_ = 0;
  Unsynced unsynced_;                                        // Changed before the last cut.
  std::map<std::string, std::set<std::string>> lists_seen_;  // For `refresh_paths`, by journal.
};

}  // namespace tocsin::snapshot::files
