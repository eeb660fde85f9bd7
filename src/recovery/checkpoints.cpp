#include "recovery/checkpoints.hpp"

#include <fmt/format.h>
#include <tocsin/recovery.h>

#include <algorithm>
#include <array>
#include <filesystem>
#include <set>
#include <thread>
#include <utility>

#include "protocol/checkpoints/root.hpp"
#include "recovery/errors.hpp"

namespace tocsin::recovery {

using store::StorageLevel;
using store::Version;
using store::VersionState;

namespace {

// One failure may be transient. But failed versions stay in memory until a later one is confirmed,
// so their number must be bounded.
constexpr std::uint64_t replication_failures_max = 3;

// At least one rank must have a `problem`.
[[noreturn]] void fail_at_all_ranks(Communicator& comm, std::int64_t label,
                                    const std::string& problem) {
  const std::vector<std::string> mine(problem.empty() ? 0 : 1, problem);
  throw RecoveryError(TOCSIN_ERR_SYSTEM,
                      fmt::format("checkpoint {} cannot be saved, and the last good one stays: {}",
                                  label, allgather_items(comm, mine).front()));
}

// To replace some ranks cures a fault of their nodes' disks. One that most ranks and most nodes
// have is of a disk that they share, and if they all left, nobody would remain to replace them.
void check_most_have_written(Communicator& comm, std::int64_t label, const std::string& problem) {
  std::array<std::uint64_t, 1> failed{problem.empty() ? 0U : 1U};
  allreduce(comm, messaging::Operator::sum, failed);
  if (std::cmp_less_equal(2 * failed[0], comm.size())) return;
  const std::vector<NodeId> mine(problem.empty() ? 0 : 1, comm.engine().self().node);
  const std::vector<NodeId> of_failed = allgather_items(comm, mine);
  std::set<NodeId> nodes;
  for (const ProcessId member : comm.members()) nodes.insert(member.node);
  if (2 * std::set(of_failed.begin(), of_failed.end()).size() > nodes.size())
    fail_at_all_ranks(comm, label, problem);
}

}  // namespace

std::int64_t Checkpoints::restore(Communicator& comm, RestoreScope scope) {
  const Instant began = Clock::now();
  const bool repeats = restored_on_ == comm.context_id() && !saved_since_restore_;
  restored_on_.reset();
  savers_.reset();
  shared_.forget();
  const bool all_repeat = prepare_restore(comm, repeats);
  history_ = recovery::restore(comm, server_, blocks_, scope, history_, all_repeat);
  restores_.add({history_.next_stamp, history_.restored.stamp});
  restored_on_ = comm.context_id();
  savers_ = comm.group();
  has_recovered_since_ = false;
  saved_since_restore_ = false;

  if (history_.latest && comm.rank() == 0) {
    LogEvent event =
        store::checkpoint_event(history_.latest, "restored", "the program asked for it");
    event.details.push_back({"microseconds", (Clock::now() - began) / 1us});
    comm.engine().agent_client().send(std::move(event));
  }
  return history_.latest.label;
}

// Also a barrier, after which every server has all the shards that these ranks have saved: it
// answers a rank's requests in order.
bool Checkpoints::prepare_restore(Communicator& comm, bool repeats) {
  const store::Reply reply = server_.call(store::GetStatus{});
  const std::string problem = check_folder(comm, reply.response.folder);
  std::array<std::uint64_t, 2> maxima{problem.size(), !repeats};
  allreduce(comm, messaging::Operator::maximum, maxima);
  if (maxima[0] == 0) {
    series_.take(comm, server_, reply.response.status);
    return maxima[1] == 0;
  }
  const std::vector<std::string> mine(problem.empty() ? 0 : 1, problem);
  throw RecoveryError(TOCSIN_ERR_USAGE, allgather_items(comm, mine).front());
}

// Otherwise it would be left to chance which of the folders the node uses, in each run. A rank that
// a recovery or a restart has moved simply takes its new node's.
std::string Checkpoints::check_folder(Communicator& comm, const std::string& of_node) const {
  const board::StartupInfo& startup = comm.engine().agent_client().startup_info();
  const std::string& own = server_.folder();
  if (startup.generation != 0 || startup.parent || own.empty() || own == of_node) return "";
  std::error_code ignored;
  if (std::filesystem::weakly_canonical(own, ignored) ==
      std::filesystem::weakly_canonical(of_node, ignored))
    return "";
  return fmt::format(
      "the ranks of {} have named different folders, {} and {}. Give tocsin_start one that is the "
      "same for all of them, such as a full path",
      startup.node_name, own, of_node);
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

  std::optional<ShardWriter> writer(std::in_place, blocks_);
  const std::vector<BlockRange> ids = writer->summary();
  const std::uint64_t size_reserved = writer->size();
  store::Reply reserved = server_.call(store::Reserve{size_reserved});
  auto& [reservation, file] = reserved;
  try {
    const store::Stamp rollback =
        check_with_all_ranks(comm, label, ids, before, reservation.failure_text);
    // An earlier rollback or branch may have been stamped by a clock that was ahead, and would
    // abandon this version.
    if (rollback > history_.next_stamp) history_.next_stamp = rollback + 1;
    // Until they made this call, other ranks could write to a page of zeros through a window.
    if (writer.emplace(blocks_).size() > size_reserved) {
      file.reset();
      server_.send(store::Release{reservation.ticket});
      reserved = server_.call(store::Reserve{writer->size()});
    }
    std::string problem = reservation.failure_text;
    try {
      if (file) writer->write_to(file.get());
    } catch (const Error& error) {
      problem = error.what();
    }
    // Also a barrier, so that no rank's next step writes to a block that another has yet to copy.
    check_most_have_written(comm, label, problem);
    if (!problem.empty()) throw ShardNotWritten(problem);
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
                              writer->size(),
                              wire::encode(ids)});
  history_.latest = version;
  has_recovered_since_ = false;
  saved_since_restore_ = true;
  if (comm.rank() == 0) warn_of_disk(before, false);
}

// Throws at all ranks, or at none.
store::Stamp Checkpoints::check_with_all_ranks(Communicator& comm, std::int64_t label,
                                               const std::vector<BlockRange>& ids,
                                               const store::Watermarks& watermarks,
                                               const std::string& no_room) {
  const auto number = static_cast<std::uint64_t>(label);
  std::array<std::uint64_t, 7> maxima{
      number,
      ~number,
      replication_failures_,
      blocks_.size(),
      std::max(watermarks.rollback.next, watermarks.history.newest().next),
      no_room.size(),
      shared_.needs_survey(ids)};
  allreduce(comm, messaging::Operator::maximum, maxima);
  if (label < 0 || maxima[0] != ~maxima[1]) {
    throw RecoveryError(TOCSIN_ERR_USAGE,
                        "the version must be the same at all ranks, and not negative");
  }
  if (maxima[3] == 0) {
    throw RecoveryError(TOCSIN_ERR_USAGE,
                        "no rank has anything to save: call tocsin_protect first");
  }
  if (maxima[5] != 0) fail_at_all_ranks(comm, label, no_room);
  if (maxima[2] >= replication_failures_max) {
    throw RecoveryError(TOCSIN_ERR_SYSTEM,
                        fmt::format("the last {} checkpoints could not be copied: {}",
                                    replication_failures_max, watermarks.memory_failure.reason));
  }
  if (maxima[6] != 0) shared_.survey(comm, blocks_, ids);
  shared_.compare(comm, blocks_);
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
  const store::Await request{.version = history_.latest,
                             .level = level,
                             .needs_parity = true,
                             .retries = level == StorageLevel::disk};
  store::Response response = server_.call(request, &comm).response;
  // A restore may have rebuilt the missing shards, which the root has yet to hear.
  for (const Instant deadline = Clock::now() + 10s;
       !response.failure_text.empty() && Clock::now() < deadline;) {
    std::this_thread::sleep_for(10ms);
    comm.engine().check_for_faults();
    if (comm.revoked()) throw Interrupted{messaging::Status::revocation()};
    if (!comm.failed().empty()) throw Interrupted{messaging::Status::death_of(comm.failed()[0])};
    response = server_.call(request, &comm).response;
  }
  const store::Watermarks& watermarks = response.status;
  const VersionState state = watermarks.state_of(history_.latest, level);
  if (state == VersionState::confirmed && response.failure_text.empty()) return;

  const std::string prefix = fmt::format("checkpoint {} is not confirmed: ", history_.latest.label);
  if (state == VersionState::confirmed)
    throw RecoveryError(TOCSIN_ERR_SYSTEM, prefix + response.failure_text);
  if (state == VersionState::superseded) {
    throw RecoveryError(TOCSIN_ERR_LOST,
                        prefix + "it is older than one that was lost. Save a new one");
  }
  throw RecoveryError(
      watermarks.committed.version() < history_.latest ? TOCSIN_ERR_SYSTEM : TOCSIN_ERR_DISK,
      prefix + watermarks.failure_of(history_.latest));
}

void Checkpoints::finish(Communicator& comm) {
  if (!history_.latest || !savers_ || server_.folder().empty()) return;
  // The latest may never be completed if a fault has come between, or may come unseen by `comm`.
  const auto is_watched = [&](ProcessId saver) { return comm.group()->rank_of(saver).has_value(); };
  const bool will_complete =
      !has_recovered_since_ && std::ranges::all_of(savers_->members(), is_watched);
  const store::Watermarks watermarks =
      await_last(will_complete ? history_.latest : this->watermarks().committed.version(), comm);
  const auto first = std::ranges::find_if(savers_->members(), is_watched);
  if (first == savers_->members().end() || *first != comm.engine().self()) return;
  const Version& committed = watermarks.committed.version();
  if (!saved_since_restore_ || committed == history_.latest) return warn_of_disk(watermarks, true);

  // Only a version that is committed in memory is ever flushed.
  const bool failed =
      watermarks.state_of(history_.latest, StorageLevel::disk) == VersionState::failed;
  fmt::print(stderr,
             "tocsin: checkpoint {} did not reach the disk: {}\n"
             "  It was the last, so a new job may resume from an earlier one.\n",
             history_.latest.label,
             failed          ? watermarks.failure_of(history_.latest)
             : will_complete ? "a later restore has abandoned it"
                             : "it was not complete when the work ended");
  await_last(committed, comm);
}

store::Watermarks Checkpoints::await_last(const Version& version, Communicator& comm) {
  // With no version there is nothing to wait for, but the store still learns of the end.
  const StorageLevel level = version ? StorageLevel::disk : StorageLevel::memory;
  const store::Await request{.version = version, .level = level, .is_last = true, .retries = true};
  return server_.call(request, &comm).response.status;
}

void Checkpoints::warn_of_disk(const store::Watermarks& watermarks, bool is_last) {
  for (const std::string& warning : disk_warnings_.update(watermarks, is_last)) {
    fmt::print(stderr, "tocsin: {}\n", warning);
  }
}

}  // namespace tocsin::recovery
