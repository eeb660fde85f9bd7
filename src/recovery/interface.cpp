// The functions of tocsin/recovery.h.
#include <fmt/format.h>

#include <algorithm>
#include <mutex>
#include <set>

#pragma GCC visibility push(default)
#include <tocsin/recovery.h>
#pragma GCC visibility pop

#include "board/loaded_object.hpp"
#include "mpi/communicators/handles.hpp"
#include "mpi/environment/abort.hpp"
#include "mpi/environment/join_result.hpp"
#include "mpi/environment/process.hpp"
#include "mpi/errors/codes.hpp"
#include "mpi/processes/rendezvous.hpp"
#include "recovery/checkpoints.hpp"
#include "recovery/errors.hpp"
#include "recovery/repair.hpp"

namespace tocsin::recovery {
namespace {

struct State {
  RecoveryPolicy policy;
  Checkpoints checkpoints;
  // The processes that are known to run the job's own command, as a replacement would.
  messaging::GroupRef first_group;
  std::set<ProcessId> replacements;
  int role = TOCSIN_ORIGINAL;
  int recoveries = 0;
  int recoveries_since_death = 0;
};

// Never destroyed, like the engine: exit handlers may still call in.
State* started = nullptr;
std::string& error_text() {
  static auto* const text = new std::string;
  return *text;
}

void require(bool condition, const char* message) {
  if (!condition) throw RecoveryError(TOCSIN_ERR_USAGE, message);
}

State& state() {
  require(started != nullptr, "call tocsin_start first");
  return *started;
}

Communicator& to_comm(MPI_Comm handle) {
  Communicator* comm = mpi::find_comm(handle);
  require(comm != nullptr && !comm->is_inter(), "comm is not an intracommunicator");
  return *comm;
}

// Runs `body`, which may return a code, as the function named `call`.
template <typename Body>
int enter(const char* call, Body body) {
  std::unique_lock<messaging::Engine> lock;
  try {
    require(mpi::phase == mpi::Phase::running, "call it between MPI_Init and MPI_Finalize");
    lock = std::unique_lock(mpi::engine());
    if constexpr (std::is_void_v<decltype(body())>) {
      return body(), MPI_SUCCESS;
    } else {
      return body();
    }
  } catch (const Interrupted& interrupted) {
    if (interrupted.status.failure == messaging::FailureKind::revoked) return MPIX_ERR_REVOKED;
    mpi::engine().drop_messages_from(interrupted.status.failed);
    return MPIX_ERR_PROC_FAILED;
  } catch (const std::exception& error) {
    // Were this returned, the rank would have all the others give up.
    const bool is_own_fault = dynamic_cast<const OutOfDescriptors*>(&error) != nullptr ||
                              dynamic_cast<const ShardNotWritten*>(&error) != nullptr ||
                              dynamic_cast<const store::ServerGone*>(&error) != nullptr;
    if (mpi::is_expendable && is_own_fault) mpi::exit_for_recovery(error.what());
    error_text() = fmt::format("{}: {}", call, error.what());
    const auto* recovery_error = dynamic_cast<const RecoveryError*>(&error);
    return recovery_error != nullptr ? recovery_error->code() : TOCSIN_ERR_SYSTEM;
  }
}

// Every rank must reach tocsin_recover after a death, also one that waits for a living rank, or in
// a communicator or window of which the dead rank was not a member.
messaging::FaultPolicy revoking_on_death(messaging::FaultPolicy policy) {
  policy.range = std::max(policy.range, messaging::FaultPolicy::Range::group);
  policy.revokes_derived = true;
  return policy;
}

RecoveryPolicy recovery_policy(int wanted) {
  if (wanted == TOCSIN_SHRINK) return RecoveryPolicy::shrink;
  const bool is_spawned = mpi::engine().agent_client().startup_info().parent && !mpi::join_result();
  return is_spawned ? RecoveryPolicy::repair_without_replacing : RecoveryPolicy::repair;
}

// The dead have no vote, so the others have to speak for a spawned member.
RecoveryPolicy policy_for(const Communicator& comm) {
  const State& own = state();
  if (own.policy != RecoveryPolicy::repair || comm.group() == own.first_group) return own.policy;
  const bool are_replaceable = std::ranges::all_of(comm.members(), [&](ProcessId member) {
    return own.first_group->contains(member) || own.replacements.contains(member);
  });
  return are_replaceable ? own.policy : RecoveryPolicy::repair_without_replacing;
}

void note_replacements(const RecoveryResult& result) {
  if (state().policy == RecoveryPolicy::shrink) return;
  for (const auto rank : result.dead_ranks)
    state().replacements.insert(result.recovered->members()[rank]);
}

// That tells a crash before the first restore from one in a program that keeps its own checkpoints.
bool is_restore_called_anywhere() {
  bool is_called = false;
  board::LoadedObject::for_each([&](const board::LoadedObject& object) {
    is_called = is_called || object.imports("tocsin_restore");
  });
  return is_called;
}

void start(int policy, const char* folder, MPI_Comm* comm) {
  require(started == nullptr, "it was called before");
  require(policy == TOCSIN_REPAIR || policy == TOCSIN_SHRINK,
          "policy is neither TOCSIN_REPAIR nor TOCSIN_SHRINK");
  require(comm != nullptr, "comm is null");
  Communicator& world = to_comm(MPI_COMM_WORLD);
  const ReplacementNote note = mpi::join_result()
                                   ? wire::decode<ReplacementNote>(mpi::join_result()->note).value()
                                   : ReplacementNote{.world = world.members().front()};
  started = new State{recovery_policy(policy),
                      Checkpoints(mpi::engine(), folder == nullptr ? "" : folder,
                                  SeriesClaim(note.world, policy == TOCSIN_REPAIR))};

  mpi::Errhandler& handler = mpi::metadata(world).errhandler;
  if (handler.is_fatal()) handler = mpi::Errhandler(MPI_ERRORS_RETURN);
  mpi::announce_error_handling();
  mpi::is_expendable = true;
  mpi::engine().agent_client().slot().never_restores = !is_restore_called_anywhere();

  if (const auto join_result = std::exchange(mpi::join_result(), std::nullopt)) {
    started->role = TOCSIN_REPLACEMENT;
    started->recoveries = note.recoveries;
    *comm = mpi::add_comm(join_result->joined, world);
    join_result->joined->set_policy(note.fault_policy);
  } else {
    *comm = MPI_COMM_WORLD;
    world.set_policy(revoking_on_death(world.policy()));
  }
  mpi::rendezvous->mailbox.foster_parent = to_comm(*comm).share();
  started->first_group = to_comm(*comm).group();
  started->checkpoints.on_new_communicator(to_comm(*comm), started->recoveries);
}

// Waits for the last flush. Otherwise the job would leave half of it behind, and the next job would
// resume from a much older checkpoint.
WorkOutcome finish(Communicator& comm) {
  try {
    state().checkpoints.finish(comm);
    return WorkOutcome::finished;
  } catch (const Interrupted&) {
    return WorkOutcome::interrupted;
  }
}

WorkOutcome classify(Communicator& comm, int error) {
  comm.engine().check_for_faults();
  const bool fault = error == MPIX_ERR_PROC_FAILED || error == MPIX_ERR_PROC_FAILED_PENDING ||
                     error == MPIX_ERR_REVOKED || (error == MPI_ERR_IN_STATUS && comm.revoked());
  return fault ? WorkOutcome::interrupted : WorkOutcome::gave_up;
}

struct RankError {
  int code = TOCSIN_ERR_GAVE_UP;
  std::string text = "tocsin_recover: another rank met an error that recovery cannot cure";
  static auto fields(auto& self) { return std::tie(self.code, self.text); }
};

// The first rank to give up revokes the communicator, so the others may have seen only the revoke.
// Any rank may be the one that prints the error, so all get the original one.
int give_up(Communicator& comm, int own_error) {
  std::vector<RankError> mine;
  if (own_error < TOCSIN_AGAIN && own_error >= TOCSIN_ERR_GAVE_UP) {
    mine.push_back({own_error, error_text()});
  } else if (own_error != MPI_SUCCESS) {
    mine.push_back({.text = fmt::format("tocsin_recover: rank {} gave up: {}", comm.rank(),
                                        mpi::meaning_of(own_error))});
  }
  RankError first = mine.empty() ? RankError{} : mine.front();
  try {
    first = allgather_items(comm, mine).front();
  } catch (const Interrupted&) {
    comm.revoke();
  }
  error_text() = first.text;
  return first.code;
}

void log_recovery(const RecoveryResult& result, Duration taken) {
  const Communicator& comm = *result.recovered;
  std::vector<std::int64_t> nodes;
  if (state().policy == RecoveryPolicy::repair) {
    for (const auto rank : result.dead_ranks) nodes.push_back(index_of(comm.members()[rank].node));
  }
  comm.engine().agent_client().send(LogEvent{
      .kind = "repair",
      .cause = result.dead_ranks.empty() ? "the communicator was revoked" : "ranks died",
      .details = {{"number", std::int64_t{state().recoveries}},
                  {"policy", state().policy == RecoveryPolicy::shrink ? "shrink" : "repair"},
                  {"ranks", result.dead_ranks},
                  {"new_nodes", std::move(nodes)},
                  {"size", std::int64_t{comm.size()}},
                  {"microseconds", taken / 1us}}});
}

// A program that keeps using an old communicator fails again after every recovery, for ever, which
// looks like a hang. Some programs revoke on purpose, so this only warns.
void warn_of_repeated_recoveries(const RecoveryResult& result) {
  constexpr int suspicious = 20;
  int& count = state().recoveries_since_death;
  count = result.dead_ranks.empty() ? count + 1 : 0;
  if (count != suspicious || !result.first_survivor) return;
  fmt::print(stderr,
             "tocsin: the job has recovered {} times in a row though no rank died\n"
             "  If it still uses MPI_COMM_WORLD, or a communicator from before a recovery, use the "
             "one that tocsin_recover gives.\n",
             count);
}

// The other ranks would wait for ever for one whose recovery fails for a reason of its own, such as
// a lack of descriptors. Once it is dead, they can replace it.
RecoveryResult recover_or_exit(Communicator& comm, WorkOutcome own) {
  try {
    return recover_communicator(
        comm, policy_for(comm), own,
        {.recoveries = state().recoveries + 1, .world = state().checkpoints.world()});
  } catch (const RecoveryError&) {
    throw;
  } catch (const std::exception& error) {
    mpi::exit_for_recovery(error.what());
  }
}

int recover(MPI_Comm* handle, int error) {
  require(handle != nullptr, "comm is null");
  const Instant began = Clock::now();
  Communicator& comm = to_comm(*handle);
  const WorkOutcome own = error == MPI_SUCCESS ? finish(comm) : classify(comm, error);
  const RecoveryResult result = recover_or_exit(comm, own);
  if (result.outcome == WorkOutcome::finished) return MPI_SUCCESS;
  if (result.outcome == WorkOutcome::gave_up) {
    return give_up(*result.recovered, own == WorkOutcome::gave_up ? error : MPI_SUCCESS);
  }

  state().role = TOCSIN_SURVIVOR;
  note_replacements(result);
  state().checkpoints.on_new_communicator(*result.recovered, ++state().recoveries);
  if (result.first_survivor) log_recovery(result, Clock::now() - began);
  warn_of_repeated_recoveries(result);
  comm.revoke();  // A rank that had finished may not have seen the revoke yet.
  result.recovered->set_policy(result.fault_policy);
  mpi::rendezvous->mailbox.foster_parent = result.recovered;
  MPI_Comm old = std::exchange(*handle, mpi::add_comm(result.recovered, comm));
  // If an attribute's delete callback fails, the old communicator is only leaked.
  if (old != MPI_COMM_WORLD && old != MPI_COMM_SELF) static_cast<void>(mpi::remove_comm(old));
  return TOCSIN_AGAIN;
}

int restore(const char* call, MPI_Comm comm, int64_t* version, RestoreScope scope) {
  return enter(call, [&] {
    require(version != nullptr, "version is null");
    *version = TOCSIN_NO_VERSION;
    *version = state().checkpoints.restore(to_comm(comm), scope);
  });
}

}  // namespace
}  // namespace tocsin::recovery

using namespace tocsin;
using namespace tocsin::recovery;

const char* tocsin_error_text() { return error_text().c_str(); }

int tocsin_start(int policy, const char* folder, MPI_Comm* comm) {
  return enter(__func__, [&] { start(policy, folder, comm); });
}

int tocsin_recover(MPI_Comm* comm, int error) {
  return enter(__func__, [&] { return recover(comm, error); });
}

int tocsin_protect(int64_t id, void* data, size_t size) {
  return enter(__func__, [&] {
    require(data != nullptr || size == 0,
            "data is null, or a Fortran array section with gaps. Protect the whole array");
    state().checkpoints.blocks()[id] = {static_cast<std::byte*>(data), size};
  });
}

int tocsin_unprotect_all() {
  return enter(__func__, [] { state().checkpoints.blocks().clear(); });
}

int tocsin_restore(MPI_Comm comm, int64_t* version) {
  return restore(__func__, comm, version, RestoreScope::confirmed);
}

int tocsin_restore_older(MPI_Comm comm, int64_t* version) {
  return restore(__func__, comm, version, RestoreScope::any);
}

int tocsin_checkpoint(MPI_Comm comm, int64_t version) {
  return enter(__func__, [&] { state().checkpoints.save(to_comm(comm), version); });
}

int tocsin_wait(MPI_Comm comm, int level) {
  return enter(__func__, [&] {
    require(level == TOCSIN_IN_MEMORY || level == TOCSIN_ON_DISK,
            "level is neither TOCSIN_IN_MEMORY nor TOCSIN_ON_DISK");
    state().checkpoints.wait(to_comm(comm), level == TOCSIN_ON_DISK ? store::StorageLevel::disk
                                                                    : store::StorageLevel::memory);
  });
}

int tocsin_get_status(tocsin_status* status) {
  return enter(__func__, [&] {
    require(status != nullptr, "status is null");
    Checkpoints& checkpoints = state().checkpoints;
    const store::Watermarks watermarks = checkpoints.watermarks();
    *status = {
        .in_memory = checkpoints.label_unless_abandoned(watermarks.in_memory.version, watermarks),
        .on_disk = checkpoints.label_unless_abandoned(watermarks.on_disk.version, watermarks),
        .role = state().role,
        .recoveries = state().recoveries};
  });
}
