#include "recovery/checkpoints.hpp"

#include <fmt/format.h>
#include <tocsin/recovery.h>

#include <array>

#include "protocol/checkpoints/root.hpp"
#include "recovery/errors.hpp"

namespace tocsin::recovery {

using store::StorageLevel;
using store::VersionState;

// One failure may be transient. But failed versions stay in memory until a later one is confirmed,
// so their number must be bounded.
constexpr std::uint64_t replication_failures_max = 3;

std::int64_t Checkpoints::restore(Communicator& comm, RestoreScope scope) {
  const Instant began = Clock::now();
  restored_on_.reset();
  history_ = recovery::restore(comm, server_, blocks_, scope, history_);
  restored_on_ = comm.context_id();
  saved_since_restore_ = false;

  if (history_.latest && comm.rank() == 0) {
    LogEvent event =
        store::checkpoint_event(history_.latest, "restored", "the program asked for it");
    event.details.push_back({"microseconds", (Clock::now() - began) / 1us});
    comm.engine().agent_client().send(std::move(event));
  }
  return history_.latest.label;
}

void Checkpoints::save(Communicator& comm, std::int64_t label) {
  if (restored_on_ != comm.context_id()) {
    throw RecoveryError(TOCSIN_ERR_USAGE, "call tocsin_restore on this communicator first");
  }
  // Backpressure, so that versions do not pile up in memory: a program waits if it saves faster
  // than the network replicates, or crashes faster than its abandoned versions are dropped.
  store::Operation wait_for = store::Abandon{{history_.next_stamp, history_.restored}};
  if (saved_since_restore_) wait_for = store::Await{history_.latest, StorageLevel::memory};
  const store::Watermarks before = server_.call(std::move(wait_for), &comm).response.status;
  const bool failed =
      saved_since_restore_ &&
      before.state_of(history_.latest, StorageLevel::memory) == VersionState::failed;
  replication_failures_ = failed ? replication_failures_ + 1 : 0;

  const ShardWriter writer(blocks_);
  auto [reservation, file] = server_.call(store::Reserve{writer.size()});
  try {
    const store::Stamp rollback =
        check_with_all_ranks(comm, label, before, reservation.failure_text);
    // An earlier rollback may have been stamped by a clock that was ahead, and would abandon this
    // version.
    if (rollback > history_.next_stamp) history_.next_stamp = rollback + 1;
    writer.write_to(file.get());
  } catch (...) {
    server_.send(store::Release{reservation.ticket});
    throw;
  }
  file.reset();

  const store::Version version{history_.next_stamp++, label,
                               static_cast<std::uint32_t>(comm.size()),
                               comm.engine().agent_client().startup_info().job};
  // The server reads the shard before it responds, which the program need not wait for.
  server_.send(store::Publish{reservation.ticket,
                              {version, static_cast<std::uint32_t>(comm.rank())},
                              writer.size(),
                              wire::encode(writer.summary())});
  history_.latest = version;
  saved_since_restore_ = true;
  if (comm.rank() == 0) warn_of_disk(before, false);
}

// Throws at all ranks, or at none. Returns the stamp of the newest rollback that any has heard of.
store::Stamp Checkpoints::check_with_all_ranks(Communicator& comm, std::int64_t label,
                                               const store::Watermarks& watermarks,
                                               const std::string& no_room) {
  const auto number = static_cast<std::uint64_t>(label);
  std::array<std::uint64_t, 6> maxima{
      number,        ~number, replication_failures_, blocks_.size(), watermarks.rollback.next,
      no_room.size()};
  allreduce(comm, messaging::Operator::maximum, maxima);
  if (label < 0 || maxima[0] != ~maxima[1]) {
    throw RecoveryError(TOCSIN_ERR_USAGE,
                        "the version must be the same at all ranks, and not negative");
  }
  if (maxima[3] == 0) {
    throw RecoveryError(TOCSIN_ERR_USAGE,
                        "no rank has anything to save: call tocsin_protect first");
  }
  if (maxima[5] != 0) {
    std::vector<std::string> mine(no_room.empty() ? 0 : 1, no_room);
    throw RecoveryError(
        TOCSIN_ERR_SYSTEM,
        fmt::format("checkpoint {} cannot be saved, and the last good one stays: {}", label,
                    allgather_items(comm, mine).front()));
  }
  if (maxima[2] >= replication_failures_max) {
    throw RecoveryError(TOCSIN_ERR_SYSTEM,
                        fmt::format("the last {} checkpoints could not be copied: {}",
                                    replication_failures_max, watermarks.memory_failure.reason));
  }
  return maxima[4];
}

void Checkpoints::wait(Communicator& comm, StorageLevel level) {
  if (!history_.latest || restored_on_ != comm.context_id()) {
    throw RecoveryError(TOCSIN_ERR_USAGE,
                        "nothing has been saved or restored on this communicator");
  }
  if (level == StorageLevel::disk && server_.folder().empty()) {
    throw RecoveryError(TOCSIN_ERR_USAGE, "tocsin_start was given no folder");
  }
  const auto watermarks = server_.call(store::Await{history_.latest, level}, &comm).response.status;
  const VersionState state = watermarks.state_of(history_.latest, level);
  if (state == VersionState::confirmed) return;

  const std::string prefix = fmt::format("checkpoint {} is not confirmed: ", history_.latest.label);
  if (state == VersionState::superseded) {
    throw RecoveryError(TOCSIN_ERR_LOST,
                        prefix + "it is older than one that was lost. Save a new one");
  }
  throw RecoveryError(
      watermarks.committed.version() < history_.latest ? TOCSIN_ERR_SYSTEM : TOCSIN_ERR_DISK,
      prefix + watermarks.failure_of(history_.latest));
}

void Checkpoints::finish(Communicator& comm) {
  if (!history_.latest || restored_on_ != comm.context_id() || server_.folder().empty()) return;
  const store::Await await{history_.latest, StorageLevel::disk, true};
  const auto watermarks = server_.call(await, &comm).response.status;
  if (comm.rank() == 0) warn_of_disk(watermarks, true);
}

void Checkpoints::warn_of_disk(const store::Watermarks& watermarks, bool is_last) {
  for (const std::string& warning : disk_warnings_.update(watermarks, is_last)) {
    fmt::print(stderr, "tocsin: {}\n", warning);
  }
}

}  // namespace tocsin::recovery
