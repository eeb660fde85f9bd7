#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>

#include "protocol/recovery/recovery.hpp"

namespace tocsin::agent {

class Attempt;
struct Welcome;

struct PhaseResult {
  enum class Kind : std::uint8_t {
    ok,
    unfit,            // This host cannot run its ranks, but another might.
    unfit_for_files,  // The same, but if no host can, the job fails as for `fatal`.
    fatal,            // The job cannot go on.
  };
  Kind kind = Kind::ok;
  std::string reason;  // For the user.
};

// The work of a protected job's rollback on this host, phase by phase (protocol::Recovery). Every
// live host gets every phase, spares too, and no host gets one before all have finished the last.
//
// Each `done` must be called on the agent's thread, at once or later. It is ignored if its phase
// has been cut short.
class Rollback {
 public:
  virtual ~Rollback() = default;

  // The local processes are gone. Abandon the checkpoint or the phase that is under way, and let go
  // of the Attempt. Call `done` when this host has stopped changing files and will commit or drop
  // no further version. The job goes back to the newest version that any host names.
  virtual void freeze(Generation ended, std::function<void(std::uint64_t newest_version)> done) = 0;
  // `phase` is prepare, undo or restore. In prepare, start the attempt's ranks and hold them.
  virtual void begin(protocol::Phase phase, const protocol::Plan& plan, Attempt& attempt,
                     std::function<void(PhaseResult)> done) = 0;
  virtual void resume(const protocol::Plan& plan, Attempt& attempt) = 0;
  // Adds what a node that joins must be told of this run of the job.
  virtual void describe_run(Welcome& welcome) const = 0;
  virtual void join_run(const Welcome& welcome) = 0;
  // Whether this host has ended the generation in order to hand logical nodes to idle hosts.
  [[nodiscard]] virtual bool hands_over_ranks() const = 0;
  [[nodiscard]] virtual std::optional<protocol::Recovery::Room> room() const = 0;
  // Follows `freeze`. Tells whether other hosts could take over all of this one's ranks.
  virtual void check_departure(std::function<void(bool may_move)> done) = 0;
  // As in Recovery::Frozen.
  [[nodiscard]] virtual std::vector<NodeId> passed_over() const = 0;
  [[nodiscard]] virtual std::optional<protocol::Fallback> wanted_fallback() const = 0;
  // False if the processes have been parked ever since that version, as for a drain.
  [[nodiscard]] virtual bool repeats_work(std::uint64_t version) const = 0;
  // The local processes have ended by themselves. False until what they wrote is as safe as a
  // checkpoint, for the job's end makes the checkpoints useless.
  [[nodiscard]] virtual bool secure_results() = 0;
};

}  // namespace tocsin::agent
