#pragma once

#include <memory>

#include "agent/context.hpp"
#include "agent/job/rollback.hpp"
#include "agent/protect/journal_exchange.hpp"
#include "agent/protect/node_notes.hpp"
#include "agent/protect/rereads.hpp"
#include "agent/protect/shared_undo.hpp"
#include "base/lifetime.hpp"
#include "protocol/recovery/placement.hpp"
#include "protocol/recovery/plan.hpp"
#include "snapshot/tracer/watcher.hpp"

namespace tocsin::agent {

// Starts the tracer of a protected job's host. Throws Error.
[[nodiscard]] std::unique_ptr<snapshot::files::Watcher> make_watcher(
    EventLoop& loop, const AgentSettings& settings, const InheritedFiles& inherited,
    snapshot::files::Watcher::Handlers handlers);

// For whoever outlives all of a job's nodes, if it has no checkpoint folder. It removes what it
// can.
void remove_journals(const AgentSettings& settings);

// The files' part in checkpoints and rollbacks on this host. The steps are those of
// snapshot/files/messages.hpp. A handler is called later, unless its `caller` is gone, and its
// error is empty on success.
class FileRollback {
 public:
  using Handler = std::function<void(const std::string& error)>;

  explicit FileRollback(const AgentContext& context);

  void cut(const snapshot::files::Cut& cut, const Lifetime& caller,
           std::function<void(const snapshot::files::Answer&)> done);
  void carry(const snapshot::files::Carry& carry, const Lifetime& caller,
             std::function<void(const snapshot::files::Answer&)> done);
  // Syncs what was written before the cut, and reads the inputs. The answer has the nodes' records.
  void complete_cut(const Lifetime& caller,
                    std::function<void(const snapshot::files::Answer&)> done);
  // Since the tracer answers in order, this also waits for any undo that is under way.
  void sync(const Lifetime& caller, Handler done);
  // The same for all that has been written, once the processes are gone.
  void sync_last(const Lifetime& caller, Handler done);
  void check_parting(const snapshot::files::CheckParting& check, const Lifetime& caller,
                     Handler done);
  // Whether this host could take over the logical nodes of one that is about to leave.
  void check_arrival(const std::vector<NodeNotes>& notes, const Lifetime& caller, Handler done);
  // `done` gets Answer::affordable_from. It is not called if this only repeats the last request.
  void forget(const snapshot::files::Forget& forget, const Lifetime& caller,
              std::function<void(std::uint64_t)> done);
  // Whether a process had caught a signal from outside the job by the last cut, and since the last
  // call or rollback.
  [[nodiscard]] bool take_was_signalled() { return std::exchange(was_signalled_, false); }
  // For `tocsin await`: the versions before this one are to be given up. Otherwise 0.
  [[nodiscard]] std::uint64_t wanted_floor() const { return wanted_floor_; }
  // The size of the files that this host's last checkpoint carried (carried_shards.hpp).
  [[nodiscard]] std::uint64_t carried_bytes() const { return carried_bytes_; }
  void set_carried_bytes(std::uint64_t bytes) { carried_bytes_ = bytes; }

  void quiesce(const protocol::Plan& plan, bool begins_again, const Lifetime& caller, Handler done);
  // The job begins with the files as they are, whatever the journals hold (journal_verdict.hpp).
  void drop_old_records() { drops_records_ = true; }
  // From now on the journals hold this job's own changes.
  void on_ranks_running();
  // The notes of the nodes that now run here. `refresh` and `check_inputs` check them.
  void expect(const std::vector<NodeNotes>& notes, const Lifetime& caller,
              std::function<void(const snapshot::files::Answer&)> done);
  void check_inputs(snapshot::files::CheckInputs check, const Lifetime& caller,
                    std::function<void(const snapshot::files::Answer&)> done);
  void foresee_undo(const protocol::Plan& plan, JobId saver, const Lifetime& caller, Handler done);
  // Fails if the files do not allow the plan's fallback. No file changes.
  void check_fallback(const protocol::Plan& plan, JobId saver, const Lifetime& caller,
                      Handler done);
  void check_undo(const protocol::Plan& plan, JobId saver, const Lifetime& caller, Handler done);
  void undo(const protocol::Plan& plan, JobId saver, const Lifetime& caller, Handler done);
  void refresh(const Lifetime& caller, const std::function<void(PhaseResult)>& done);
  // As of the last `refresh`.
  [[nodiscard]] Undone undone() const;

  // What a node that joins is told, and does with that. See snapshot::files::Join.
  [[nodiscard]] bool shares_home() const { return shares_home_; }
  // `running` is null unless its ranks run. Their checkpoints come after `first_stamp`.
  void join(bool shares_home, const protocol::Plan* running, std::uint64_t first_stamp);

  [[nodiscard]] JournalExchange& journals() { return journals_; }
  [[nodiscard]] Rereads& rereads() { return rereads_; }
  void on_new_journal(const snapshot::files::NewJournal& made);
  // This host is leaving, so the errors that are still to come must not end the job.
  void ignore_answers() { ignores_answers_ = true; }
  void on_eviction(const protocol::Eviction& eviction);
  void on_decided(const protocol::Decided& decided);
  // These two are SharedUndo's.
  void on_letter(NodeId from, const UndoLetter& letter);
  void on_receipt(NodeId from, const UndoReceipt& receipt);

 private:
  // Takes all rounds from this one on. `done` is not called if a host is lost meanwhile.
  void confer(const snapshot::files::Confer& round, const Lifetime& caller, Handler done);
  [[nodiscard]] snapshot::files::Undo describe_undo(const protocol::Plan& plan, JobId saver);
  void ask(const snapshot::files::Request& request, const Lifetime& caller, Handler done);
  void ask(const snapshot::files::Request& request,
           std::function<void(const snapshot::files::Answer&)> done);

  const AgentContext& context_;
  std::vector<snapshot::files::LostHost> lost_;
  std::vector<NodeId> hosts_;         // Of the plan that is being carried out.
  std::set<NodeId> lost_and_undone_;  // Those of `lost_` that have no logs left.
  std::optional<SharedUndo> shared_;  // For a rollback of a job with several hosts.
  std::vector<NodeId> hosts_with_ranks_;
  AgreementKey next_round_;  // Of those hosts' conference.
  std::function<void(const std::vector<Bytes>& speeches)> on_heard_;
  JournalExchange journals_;
  Rereads rereads_{context_};
  snapshot::files::Refresh refresh_;
  std::vector<std::uint64_t> made_inodes_;
  snapshot::files::Forget last_forget_;
  std::uint64_t carried_bytes_ = 0;
  std::uint64_t wanted_floor_ = 0;
  bool was_signalled_ = false;
  bool ignores_answers_ = false;
  bool shares_home_ = false;
  bool is_starting_ = true;
  bool drops_records_ = false;
  Lifetime lifetime_;
};

}  // namespace tocsin::agent
