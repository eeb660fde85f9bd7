// What one agent sends to another through `protocol::Node::send`.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <tuple>
#include <variant>
#include <vector>

#include "agent/status/reports.hpp"
#include "board/messages.hpp"
#include "protocol/checkpoints/crowding.hpp"
#include "protocol/recovery/recovery.hpp"
#include "snapshot/files/messages.hpp"

namespace tocsin::agent {

struct SpawnRequest {
  ProcessId parent;
  board::Spawn request;
  static auto fields(auto& self) { return std::tie(self.parent, self.request); }
};

struct SpawnReply {
  ProcessId parent;
  board::Spawned reply;
  static auto fields(auto& self) { return std::tie(self.parent, self.reply); }
};

// How the job ended. Sending it is also the sender's part of the ShutdownHandshake.
struct JobResult {
  std::uint8_t status = 0;
  std::string explanation;  // Empty if the job succeeded.
  NodeId reporter{};        // The one node that prints it.
  bool is_agreed = false;   // If not, a node has given up waiting for the others' votes.

  // MPI_Abort may have been given the status 0.
  [[nodiscard]] bool is_success() const { return status == 0 && explanation.empty(); }
  static auto fields(auto& self) {
    return std::tie(self.status, self.explanation, self.reporter, self.is_agreed);
  }
};

// See waits/progress_monitor.hpp.
struct IdleReport {
  std::uint16_t attempt = 0;
  std::optional<std::vector<status::LiveProcess>> processes;  // Empty once progress has resumed.
  static auto fields(auto& self) { return std::tie(self.attempt, self.processes); }
};

// See waits/hang_watch.hpp.
struct HangReport {
  // `empty` is a node that has long had no process between MPI_Init and MPI_Finalize.
  enum class State : std::uint8_t { running, empty, stuck };
  std::uint16_t attempt = 0;
  State state = State::running;
  static auto fields(auto& self) { return std::tie(self.attempt, self.state); }
};

// See protect/journal_exchange.hpp.
struct JournalOffer {
  std::uint64_t number = 0;
  std::vector<snapshot::files::ListEntry> entries;
  static auto fields(auto& self) { return std::tie(self.number, self.entries); }
};

struct JournalReceipt {
  std::uint64_t number = 0;
  static auto fields(auto& self) { return std::tie(self.number); }
};

// See protect/departure_check.hpp. This asks whether the receiver could run the sender's ranks.
struct ArrivalQuery {
  std::uint64_t number = 0;
  store::Version version;
  std::vector<std::uint32_t> notes_shards;       // None if the ranks would start afresh.
  std::optional<std::uint32_t> image_in_folder;  // A shard that is in the checkpoint folder.
  static auto fields(auto& self) {
    return std::tie(self.number, self.version, self.notes_shards, self.image_in_folder);
  }
};

// Whether the receiver could bear it if the sender's ranks went to `heirs`.
struct MoveQuery {
  std::uint64_t number = 0;
  std::vector<NodeId> heirs;
  checkpoints::Load load;           // Of the receiver, afterwards.
  std::uint64_t ranks_max_now = 0;  // On any host.
  bool tries_room = false;          // The receiver then holds that room until MoveChecked.
  static auto fields(auto& self) {
    return std::tie(self.number, self.heirs, self.load.bytes, self.load.shards,
                    self.load.others_bytes_max, self.load.more_memory, self.ranks_max_now,
                    self.tries_room);
  }
};

// The answer to either.
struct MoveVerdict {
  std::uint64_t number = 0;
  std::string objection;
  bool is_veto = false;  // It would stand whichever host took the ranks.
  static auto fields(auto& self) { return std::tie(self.number, self.objection, self.is_veto); }
};

struct MoveChecked {
  static auto fields(auto&) { return std::tie(); }
};

// See protect/shared_undo.hpp.
struct UndoLetter {
  Generation generation = 0;
  snapshot::files::ShareUndo::Step step{};  // That is to read it.
  Bytes text;
  static auto fields(auto& self) { return std::tie(self.generation, self.step, self.text); }
};

struct UndoReceipt {
  Generation generation = 0;
  static auto fields(auto& self) { return std::tie(self.generation); }
};

// See waits/slow_watch.hpp.
struct BusyReport {
  std::uint8_t percent = 0;
  static auto fields(auto& self) { return std::tie(self.percent); }
};

// Brings a node that has joined up to date.
struct Welcome {
  protocol::Recovery::Briefing briefing;
  // The flood brings these too, but maybe later. They name the job's undo records and its code,
  // which a host must know before it runs ranks.
  std::vector<protocol::Announcement> announcements;
  std::uint64_t run = 0;     // Of a protected job. See protect/stamps.hpp.
  bool shares_home = false;  // Of a protected job. See snapshot::files::Join.
  Bytes accounts;            // Of a protected job. See protect/accounts.hpp.

  static auto fields(auto& self) {
    return std::tie(self.briefing, self.announcements, self.run, self.shares_home, self.accounts);
  }
};

using AgentMessage =
    std::variant<SpawnRequest, SpawnReply, JobResult, IdleReport, HangReport, JournalOffer,
                 JournalReceipt, Welcome, ArrivalQuery, MoveQuery, MoveVerdict, MoveChecked,
                 UndoLetter, UndoReceipt, BusyReport, status::TimeLost, snapshot::files::Reread>;

}  // namespace tocsin::agent
