// What an agent and its tracer say to each other. The tracer answers every request, in order, but
// that the others may overtake a Forget.
#pragma once

#include <algorithm>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <tuple>
#include <variant>
#include <vector>

#include "base/descriptor.hpp"
#include "base/ids.hpp"
#include "base/stack_sample.hpp"
#include "base/wire.hpp"
#include "snapshot/files/recording/node_record.hpp"

namespace tocsin::snapshot::files {

// What is needed to run a lost host's ranks again, and cannot be read from its home journal, since
// the hosts share none. So all are told: of an input that a logical node has opened again after a
// checkpoint (ReadLog), and of the host's first survey, for a rollback to the job's start.
struct Reread {
  std::uint64_t version = 0;
  NodeId host{};
  NodeId node{};
  std::variant<Input, SurveySummary> subject;

  static auto fields(auto& self) {
    return std::tie(self.version, self.host, self.node, self.subject);
  }
};

// The first message to the tracer.
// The note that a run leaves in its checkpoint folder before it changes its own standard input.
inline constexpr std::string_view rewritten_input_prefix = ".tocsin-rewritten.";

// What the runtime itself writes. No rollback takes that back, and it is no input.
struct OwnFiles {
  std::vector<std::string> paths;         // The launcher's output and errors, and --events.
  std::vector<std::uint64_t> printed_to;  // The inodes of those two, since hosts' disks may differ.
  std::string output_folder;              // --output-dir, or empty.

  static auto fields(auto& self) {
    return std::tie(self.paths, self.printed_to, self.output_folder);
  }
};

struct Settings {
  JobId job{};
  NodeId host{};
  std::size_t founder_count = 1;  // The hosts that the job began with.
  // The absolute path of the journal: the same folder on every node, if they share one.
  std::string journal;
  std::string checkpoint_folder;     // Absolute, or empty.
  Bytes naming_key;                  // See journal/names.hpp.
  bool durable = false;              // The journal must survive a loss of power.
  bool drops_sigterm = false;        // From outside the job, since the job saves itself for that.
  std::vector<std::string> ignored;  // Files at or under these paths are not rolled back.
  std::vector<std::string> same;     // Inputs at or under these paths count as unchanged.
  // For a process that has been asked to end, from outside the job. Empty means no limit.
  std::optional<std::int64_t> grace_ms;
  std::int64_t room_patience_ms = 0;  // How long a full disk is waited for.
  std::vector<int>
      inherited;      // The descriptors of the regular files that mpiexec was started with.
  std::string input;  // The path of standard input, if that is a file.
  OwnFiles own;

  static auto fields(auto& self) {
    return std::tie(self.job, self.host, self.founder_count, self.journal, self.checkpoint_folder,
                    self.naming_key, self.durable, self.drops_sigterm, self.ignored, self.same,
                    self.grace_ms, self.room_patience_ms, self.inherited, self.input, self.own);
  }
};

struct LostHost {
  NodeId host{};
  bool may_wake = true;  // False if its processes are known to be dead.

  static auto fields(auto& self) { return std::tie(self.host, self.may_wake); }
};

// An entry of a home journal's list (journal/listing.hpp).
struct ListEntry {
  std::string name;
  std::string target;

  static auto fields(auto& self) { return std::tie(self.name, self.target); }
};

// A child of the agent, and the logical node that it and its descendants belong to.
struct FamilyNode {
  int first = 0;
  NodeId node{};

  static auto fields(auto& self) { return std::tie(self.first, self.node); }
};

// Changes from now on come after `version`. No rank may run until every node has answered. The
// answer has a manifest.
struct Cut {
  std::uint64_t version = 0;
  bool precedes_departure = false;  // This node signs each journal that it can reach.
  bool is_leaving = false;          // The answer has the paths that its processes hold.
  std::vector<FamilyNode> families;
  std::vector<std::uint64_t> printed_to;  // As in agent::ProtectSettings.

  static auto fields(auto& self) {
    return std::tie(self.version, self.precedes_departure, self.is_leaving, self.families,
                    self.printed_to);
  }
};

// The size of the shard that holds a logical node's carried files (recording/carried_files.hpp).
struct CarriedSize {
  NodeId node{};
  std::uint64_t bytes = 0;

  static auto fields(auto& self) { return std::tie(self.node, self.bytes); }
};

// Hands over one of the shards that the answer to a Cut or to an Expect has listed.
struct Carry {
  enum class Action : std::uint8_t {
    fill,    // After the cut, and before any rank runs. It fails if the shard cannot be written.
    cancel,  // Then, with no shard: no regular file is carried. The answer has a new manifest.
    take,    // After Expect. It fails if the shard is damaged.
  };

  Action action = Action::fill;
  NodeId node{};
  std::shared_ptr<Descriptor> shard;  // It travels beside the message.

  static auto fields(auto& self) { return std::tie(self.action, self.node); }
};

// For a host that may take over the ranks of another. It fails, naming a file, if they could not go
// on here. It also signs each journal that this host can reach.
struct CheckArrival {
  std::vector<NodeRecord> records;
  std::vector<std::string> held_paths;  // Their working folders and open files.
  std::vector<Bytes> manifests;

  static auto fields(auto& self) { return std::tie(self.records, self.held_paths, self.manifests); }
};

// Follows that on all hosts. It fails, naming a file, if this one has written on a disk that it
// shares with `leaver`, and that one of `heirs` cannot reach.
struct CheckParting {
  NodeId leaver{};
  std::vector<NodeId> heirs;

  static auto fields(auto& self) { return std::tie(self.leaver, self.heirs); }
};

// The ranks have been restored on all hosts, and run.
struct Running {
  static auto fields(auto&) { return std::tie(); }
};

// Makes all that was written before the last cut survive a loss of power, if the journal is
// durable. Ranks may run meanwhile.
struct Sync {
  bool is_last = false;  // The processes are gone, and all that they wrote is to be synced.

  static auto fields(auto& self) { return std::tie(self.is_last); }
};

// Follows a cut that is to become a checkpoint, while the ranks run again. Computes checksums of
// the inputs, which may take a while.
struct ReadInputs {};

// Follows that. The answer has a record for each logical node, and the outputs as of the cut.
struct TakeRecords {};

// Completes this node's part of the journal, for a rollback to `version`. Later changes come after
// `version`. No process may change a file from then until the undo is over. The first answer may
// have entries that the other nodes must learn before the undo.
struct Quiesce {
  struct Block {
    NodeId node{};
    std::uint32_t first_rank = 0;
    NodeId host{};  // Where it is to run.

    static auto fields(auto& self) { return std::tie(self.node, self.first_rank, self.host); }
  };

  std::uint64_t version = 0;
  std::vector<Block> blocks;  // All logical nodes, in order of rank.
  std::vector<NodeId> hosts;  // All that take part in the rollback.
  std::vector<Reread> rereads;
  // The job goes back past a confirmed checkpoint by its own choice, so an input that has gone
  // stops it.
  bool needs_all_inputs = false;

  static auto fields(auto& self) {
    return std::tie(self.version, self.blocks, self.hosts, self.rereads, self.needs_all_inputs);
  }
};

// Takes the files back to `version`. Every live node sends this once all have quiesced, and the
// files are right once all have answered. An undo that was interrupted is continued by the next.
struct Undo {
  std::uint64_t version = 0;
  std::uint64_t round = 0;       // The same on every node, and new for each undo of a job.
  std::vector<LostHost> lost;    // Every host that the job has lost so far.
  std::vector<Bytes> manifests;  // Of the hosts whose ranks now run here.
  JobId saver{};                 // Of the version.
  bool only_checks = false;      // That the journals reach back to it. No file changes.
  bool discards = false;         // What is not proven to be the job's may be destroyed too.
  bool resumes = false;          // The version is an earlier job's.
  bool adopts_files = false;     // A journal that is missing is no error.
  bool drops_records = false;    // The files stay as they are, and count as the version's.

  static auto fields(auto& self) {
    return std::tie(self.version, self.round, self.lost, self.manifests, self.saver,
                    self.only_checks, self.discards, self.resumes, self.adopts_files,
                    self.drops_records);
  }
};

// From one node's tracer to another's, by way of their agents.
struct Letter {
  NodeId peer{};  // The receiver in an answer, and the sender in a request.
  Bytes text;

  static auto fields(auto& self) { return std::tie(self.peer, self.text); }
};

// One of the steps that may come before an Undo, and leave it less to do (undo/sharing.hpp). Every
// live node takes each, once all have answered the last and their letters have arrived.
struct ShareUndo {
  enum class Step : std::uint8_t { survey, compare, divide, approve, undo };

  struct Outcome {
    std::vector<Letter> letters;
    bool objects = false;    // No node may take another step.
    bool has_share = false;  // After `divide`. If no node has, the other steps gain nothing.

    static auto fields(auto& self) { return std::tie(self.letters, self.objects, self.has_share); }
  };

  Step step = Step::survey;
  Undo undo;
  std::vector<NodeId> hosts;      // All that take part.
  std::vector<LostHost> adopted;  // This node reads their logs, and no other does.
  std::vector<Letter> letters;    // From the last step.

  static auto fields(auto& self) {
    return std::tie(self.step, self.undo, self.hosts, self.adopted, self.letters);
  }
};

// Drops what this node has cached of the files that another has undone. It follows the undo.
// The answer has warnings.
struct Refresh {
  std::vector<Bytes> manifests;  // As in Undo.
  bool resumes = false;          // Likewise.
  bool spans_machines = false;   // The job began on several.

  static auto fields(auto& self) {
    return std::tie(self.manifests, self.resumes, self.spans_machines);
  }
};

// May follow Expect, for a version of an earlier job. It fails if the undo or the Refresh is sure
// to. Until the undo, the processes may then ask which paths it will change (image/inspection.hpp).
struct Foresee {
  Undo undo;

  static auto fields(auto& self) { return std::tie(self.undo); }
};

// Follows Quiesce, if the processes are to be restored from `version` because a newer one keeps
// failing. If `undo` goes to that version too, this fails if the undo is sure to, and otherwise has
// it hold what it destroys. If `undo` goes to the newer one, no file may have changed between them.
struct CheckFallback {
  Undo undo;
  std::uint64_t version = 0;

  static auto fields(auto& self) { return std::tie(self.undo, self.version); }
};

// Follows Quiesce, unless the job goes back to its start. Tells what the version has noted of the
// logical nodes that now run here.
struct Expect {
  std::vector<NodeRecord> records;
  std::vector<Bytes> outputs;  // Of the hosts that had those nodes.
  bool resumes = false;        // The version is an earlier job's, so its files are checked.
  std::size_t host_count = 1;  // Of those that have ranks.

  static auto fields(auto& self) {
    return std::tie(self.records, self.outputs, self.resumes, self.host_count);
  }
};

// One round of those in which the hosts that have ranks confer at a resume (recording/inquiry.hpp).
// They do so after Expect, and again before Refresh, each time until an answer has no `speech`.
struct Confer {
  bool is_after_undo = false;
  std::optional<std::vector<Bytes>> heard;  // All speeches of the last round, if there was one.

  static auto fields(auto& self) { return std::tie(self.is_after_undo, self.heard); }
};

// Fails, naming an input, if the processes must not go on with the files that are there now
// (recording/input_checks.hpp). It follows Refresh, and may also follow Foresee.
struct CheckInputs {
  bool is_before_undo = false;

  static auto fields(auto& self) { return std::tie(self.is_before_undo); }
};

// The first request on a host that has joined a running job. If the job's hosts share a home
// journal and this one has another, a HomeFailed comes before the answer.
struct Join {
  bool shares_home = false;
  // Set if the ranks run, and so need nothing of what they have left on this host's disks. Its
  // version is later than any that they had here.
  std::optional<Quiesce> running;

  static auto fields(auto& self) { return std::tie(self.shares_home, self.running); }
};

// Adds another host's journals to this one's list.
struct Learn {
  std::vector<ListEntry> entries;

  static auto fields(auto& self) { return std::tie(self.entries); }
};

// Follows a NewJournal, once other hosts have learned its entries.
struct UseJournal {
  std::string folder;

  static auto fields(auto& self) { return std::tie(self.folder); }
};

// No rollback will go to a version before this one.
struct Forget {
  std::uint64_t version = 0;
  std::uint64_t needed = 0;  // The records from `version` up to this one are wanted only if cheap.

  friend bool operator==(const Forget&, const Forget&) = default;
  static auto fields(auto& self) { return std::tie(self.version, self.needed); }
};

// This node is leaving a job that may go on.
struct Leave {};

// The run is over. The tracer reports what undos have kept (undo/kept_folder.hpp), and answers.
struct ListKept {
  bool is_final = false;  // No later run will resume, and Finish follows.

  static auto fields(auto& self) { return std::tie(self.is_final); }
};

// There will be no more rollbacks, so the journal is removed.
struct Finish {
  bool has_succeeded = false;
  std::vector<std::uint64_t> printed_to;  // As in agent::ProtectSettings.

  static auto fields(auto& self) { return std::tie(self.has_succeeded, self.printed_to); }
};

// For `tocsin stacks`.
struct SampleStacks {
  std::vector<int> pids;

  static auto fields(auto& self) { return std::tie(self.pids); }
};

using Request =
    std::variant<Cut, Sync, Quiesce, Undo, Refresh, Learn, UseJournal, Forget, Leave, Finish,
                 CheckParting, Running, CheckArrival, Foresee, ListKept, ReadInputs, TakeRecords,
                 Expect, CheckInputs, SampleStacks, ShareUndo, Carry, Join, CheckFallback, Confer>;

// An unlinked file that one host writes and another has open. No checkpoint can hold that.
struct SharedNamelessFile {
  std::uint64_t key = 0;  // The same on every host that has that file open.
  std::string reason;     // For the user.

  static auto fields(auto& self) { return std::tie(self.key, self.reason); }
};

// The calls that have to stop for the tracer only after some rollbacks.
struct ExtraTraps {
  bool status = false;   // See tracer/change_times.hpp.
  bool lookups = false;  // See image/lookup_calls.hpp.

  friend auto operator<=>(const ExtraTraps&, const ExtraTraps&) = default;
  static auto fields(auto& self) { return std::tie(self.status, self.lookups); }
};

struct Answer {
  std::string error;  // Empty on success. Otherwise the job cannot go on, and this says why.
  std::vector<std::string> warnings;
  Bytes manifest;               // Where this node has written.
  std::vector<Bytes> outputs;   // For the checkpoint to keep (recording/output_pages.hpp).
  std::optional<Bytes> speech;  // To a Confer.
  std::vector<ListEntry> entries;
  std::optional<SharedNamelessFile> shared_nameless_file;  // To a Cut.
  std::vector<std::string> held_paths;
  std::vector<NodeRecord> records;
  bool is_host_unfit = false;  // The error is about this host, and another may do.
  bool is_to_forget = false;
  std::uint64_t affordable_from = 0;  // To a Forget: the records before that version are not cheap.
  std::optional<ExtraTraps> extra_traps;   // To a Refresh.
  bool shares_home = false;                // To a Refresh: all hosts have this home journal.
  std::vector<std::uint64_t> made_inodes;  // To a Refresh at the start: the undos' copies.
  bool has_other_disks = false;  // To an Expect: a node had other local disks at the checkpoint.
  std::vector<StackSample> stacks;
  std::uint64_t log_bytes = 0;  // To a Quiesce: the size of this node's logs that are to be undone.
  ShareUndo::Outcome sharing;
  std::vector<CarriedSize> carried;  // To a Cut or an Expect: the shards that the tracer needs.
  // To a Cut: since the last one, a process has caught a signal from outside the job.
  bool was_signalled = false;
  std::uint64_t wanted_floor = 0;     // To a Cut. See journal/releases.hpp for these two.
  std::vector<std::string> released;  // To a Forget.

  static auto fields(auto& self) {
    return std::tie(self.error, self.warnings, self.manifest, self.outputs, self.entries,
                    self.shared_nameless_file, self.held_paths, self.records, self.is_host_unfit,
                    self.is_to_forget, self.affordable_from, self.extra_traps, self.shares_home,
                    self.has_other_disks, self.stacks, self.log_bytes, self.sharing, self.carried,
                    self.was_signalled, self.wanted_floor, self.released, self.made_inodes,
                    self.speech);
  }
};

// A process has begun a call that could not be undone. It is held there until it is killed.
struct Refusal {
  int pid = 0;
  std::string reason;
  bool is_unreadable = false;  // The kernel hides the process's memory, whatever it does.

  static auto fields(auto& self) { return std::tie(self.pid, self.reason, self.is_unreadable); }
};

// A signal has stopped a process, or continued it. /proc does not tell this from a trapped call.
struct JobControl {
  int pid = 0;
  bool stopped = false;

  static auto fields(auto& self) { return std::tie(self.pid, self.stopped); }
};

// A process has ended. Its parent may be a wrapper script, which need not pass on how.
struct Exit {
  int pid = 0;
  int first = 0;  // The agent's child that it descends from.
  int wait_status = 0;
  bool is_fault = false;  // It has died of a signal that no process of the job has sent.

  static auto fields(auto& self) {
    return std::tie(self.pid, self.first, self.wait_status, self.is_fault);
  }
};

// This node has a journal that other hosts may not know of. Changes wait for UseJournal.
struct NewJournal {
  std::string folder;
  std::vector<ListEntry> entries;

  static auto fields(auto& self) { return std::tie(self.folder, self.entries); }
};

// Comes before an error that would end the job, if this node cannot use its home journal. Other
// nodes may well be able to go on.
struct HomeFailed {
  std::string reason;  // Why the node leaves, for the user.

  static auto fields(auto& self) { return std::tie(self.reason); }
};

// A disk is full, or a quota is used up (room.hpp).
struct OutOfRoom {
  enum class Event : std::uint8_t {
    wait_began,
    wait_ended,
    lost_writes,  // There is room again, but only a rollback makes the job repeat those writes.
    gave_up,      // The job has to end.
  };

  Event event = Event::wait_began;
  std::string path;
  std::uint64_t held_bytes = 0;  // With `gave_up`: the room that undo records take on that disk.
  bool is_stale = false;         // The disk is not full, but missing from its server's exports.

  static auto fields(auto& self) {
    return std::tie(self.event, self.path, self.held_bytes, self.is_stale);
  }
};

// Bytes that an undo has taken out of the file at `path`, or that file itself.
struct KeptFile {
  std::string path;
  std::string place;
  std::uint64_t size = 0;
  std::string description;  // A sentence for the user, with all of those.

  static auto fields(auto& self) {
    return std::tie(self.path, self.place, self.size, self.description);
  }
};

// Follows an Undo or a ListKept. Without files it says that a ListKept is making progress.
struct Kept {
  std::vector<KeptFile> files;
  bool is_at_end = true;  // Otherwise the job may yet write the same bytes, which drops them.

  static auto fields(auto& self) { return std::tie(self.files, self.is_at_end); }
};

// The tracer has held threads for so long since the last of these.
struct Watched {
  std::int64_t microseconds = 0;
  std::int64_t folder_microseconds = 0;  // Since the tracer began.
  std::string folder;                    // The deepest that has caused most of that time, if any.

  static auto fields(auto& self) {
    return std::tie(self.microseconds, self.folder_microseconds, self.folder);
  }
};

using Report = std::variant<Answer, Refusal, NewJournal, JobControl, Exit, HomeFailed, OutOfRoom,
                            Kept, Reread, Watched>;

}  // namespace tocsin::snapshot::files
