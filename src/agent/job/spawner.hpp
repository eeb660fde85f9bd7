#pragma once

#include <cstdint>
#include <map>
#include <utility>
#include <vector>

#include "agent/children/local_processes.hpp"
#include "agent/job/host_health.hpp"
#include "agent/messages.hpp"

namespace tocsin::agent {

// Both sides of a spawn: sends a local parent's request to the target node, and starts the
// processes that any node requests here.
class Spawner {
 public:
  Spawner(const AgentContext& context, LocalProcesses& local_processes, HostHealth& host_health,
          std::uint16_t attempt)
      : context_(context),
        local_processes_(local_processes),
        host_health_(host_health),
        attempt_(attempt) {}

  void request(ProcessId parent, board::Spawn request);
  void on_spawn_request(const SpawnRequest& wanted);
  void on_done(const SpawnReply& done);
  // Called when a spawned process has ended, and when one has completed MPI_Init.
  void on_exit_record(const ExitRecord& exit_record);
  void on_initialized() { startup_failures_ = 0; }
  void on_eviction(NodeId node);

  // A checkpoint needs a moment at which no spawn is under way, which a program may never leave.
  // So new requests are held back for it. An image cannot hold one, so while the processes are
  // parked, each is sent back to be made again.
  enum class Admission : std::uint8_t { open, held, deferred };
  void admit(Admission admission);

  // True while some spawn request has no reply yet.
  [[nodiscard]] bool is_waiting() const { return !pending_.empty(); }
  // Whether a local process has asked for a spawn since the last call.
  [[nodiscard]] bool take_spawn_requested() { return std::exchange(spawn_requested_, false); }
  // How many spawns the local processes have asked for.
  [[nodiscard]] std::uint64_t request_count() const { return request_count_; }

 private:
  void reply(ProcessId parent, std::uint64_t request_id, std::optional<ProcessId> process,
             const std::string& error);

  const AgentContext& context_;
  LocalProcesses& local_processes_;
  HostHealth& host_health_;
  std::uint16_t attempt_;
  std::map<std::pair<ProcessId, std::uint64_t>, NodeId> pending_;  // By parent and request id.
  Admission admission_ = Admission::open;
  std::vector<std::pair<ProcessId, board::Spawn>> held_;
  std::uint64_t request_count_ = 0;
  bool spawn_requested_ = false;
  // Since a spawned process last completed MPI_Init. Processes that were started together count
  // once.
  int startup_failures_ = 0;
  bool has_spawned_since_failure_ = false;
  Instant last_failure_;
};

}  // namespace tocsin::agent
