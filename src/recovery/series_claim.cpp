#include "recovery/series_claim.hpp"

#include <tocsin/recovery.h>

#include <algorithm>
#include <array>

#include "recovery/errors.hpp"

namespace tocsin::recovery {
namespace {

[[noreturn]] void refuse() {
  throw RecoveryError(TOCSIN_ERR_USAGE,
                      "other ranks have kept checkpoints on another communicator, and each would "
                      "replace the other's. Save all parts of the job on one communicator, with "
                      "different block ids");
}

std::uint64_t restarts_of(const Communicator& comm) {
  return comm.engine().agent_client().startup_info().generation;
}

// A dead process does not count, since its communicator may go on with a replacement.
bool lacks(const Communicator& comm, ProcessId process) {
  return std::ranges::count(comm.members(), process) == 0 && !comm.engine().is_dead(process);
}

bool at_any_rank(Communicator& comm, bool is_true) {
  std::array<std::uint64_t, 1> value{is_true};
  allreduce(comm, messaging::Operator::maximum, value);
  return value[0] != 0;
}

// A name is never 0, so that a maximum over the ranks can carry one.
std::uint64_t pack(ProcessId process) {
  return (std::uint64_t{index_of(process.node)} << 32 | process.serial) + 1;
}

ProcessId unpack(std::uint64_t name, const Communicator& comm) {
  return {node_at((name - 1) >> 32), comm.engine().self().attempt,
          static_cast<std::uint32_t>(name - 1)};
}

}  // namespace

void SeriesClaim::on_new_communicator(const Communicator& comm, int recoveries) {
  whole_ = comm.group();
  if (keeps_ranks_) return;
  shrinks_ = recoveries;
  first_.reset();
}

store::Claim SeriesClaim::claim_of(const Communicator& comm) const {
  const ProcessId member = comm.members().front();
  // A rank is the same after a restart, so a claim that names one lasts.
  if (const auto rank = keeps_ranks_ ? whole_->rank_of(member) : std::nullopt)
    return {1, member, *rank};
  return {(restarts_of(comm) << 32) + shrinks_ + 1, member};
}

ProcessId SeriesClaim::holder_of(const store::Claim& claim) const {
  const bool has_rank = claim.rank >= 0 && claim.rank < whole_->size();
  return has_rank ? whole_->members()[claim.rank] : claim.member;
}

bool SeriesClaim::lacks_last_holder(const Communicator& comm) const {
  if (!last_holder_ || keeps_ranks_) return false;
  const auto is_dead = [&](ProcessId member) { return comm.engine().is_dead(member); };
  const auto first = std::ranges::find_if_not(last_holder_->members(), is_dead);
  return first != last_holder_->members().end() && lacks(comm, *first);
}

// A restore after a recovery finds its world's claim granted, and so waits for no node.
void SeriesClaim::take(Communicator& comm, CheckpointClient& server,
                       const store::Watermarks& status) {
  const bool world_holds = status.world_granted == store::Claim{restarts_of(comm) + 1, world_};
  std::array<std::uint64_t, 6> maxima{first_ && lacks(comm, holder_of(*first_)),
                                      last_holder_ != nullptr,
                                      lacks_last_holder(comm),
                                      was_refused_,
                                      world_holds ? pack(world_) : 0,
                                      comm.rank() == 0 && comm.size() < whole_->size()};
  allreduce(comm, messaging::Operator::maximum, maxima);
  const auto [lacks_first, any_has_held, has_moved, any_was_refused, holder, is_part] = maxima;
  // A shrink moves the borders of parts. That matters only if there is a second that wants to save.
  const bool is_second =
      is_part != 0 && any_was_refused != 0 && (any_has_held == 0 || has_moved != 0);
  if (lacks_first != 0 || is_second) refuse();
  // Spawned processes that have been merged with the holder's share its series from then on.
  world_ = holder != 0 ? unpack(holder, comm) : take_for_world(comm, server);
  if (is_part != 0) take_for_part(comm, server);
  if (!first_ || comm.engine().is_dead(holder_of(*first_))) first_ = claim_of(comm);
  last_holder_ = comm.group();
}

ProcessId SeriesClaim::take_for_world(Communicator& comm, CheckpointClient& server) const {
  std::array<std::uint64_t, 1> holder{};
  if (comm.rank() == 0) {
    const store::RequestClaim request{{restarts_of(comm) + 1, world_}, true};
    holder[0] = pack(server.call(request, &comm).response.status.world_granted.member);
  }
  allreduce(comm, messaging::Operator::maximum, holder);
  if (!at_any_rank(comm, holder[0] == pack(world_))) refuse();
  return unpack(holder[0], comm);
}

void SeriesClaim::take_for_part(Communicator& comm, CheckpointClient& server) {
  bool is_taken = false;
  if (comm.rank() == 0) {
    const store::Reply reply = server.call(store::RequestClaim{claim_of(comm)}, &comm);
    is_taken = lacks(comm, holder_of(reply.response.status.claim_granted));
  }
  was_refused_ = at_any_rank(comm, is_taken);
  if (was_refused_) refuse();
}

}  // namespace tocsin::recovery
