#include "messaging/groups/spare_context_ids.hpp"

#include <algorithm>
#include <array>

#include "messaging/groups/context_id_allocation.hpp"
#include "messaging/groups/plain_collectives.hpp"

namespace tocsin::messaging {
namespace {

// A node has only so many ids, and a program may keep thousands of communicators. So a process
// allocates spare ids only while it holds fewer than this.
constexpr std::size_t held_max = 2 * SpareContextIds::batch_max;
std::size_t held_count = 0;  // Guarded by the engine's lock.

void allocate(Communicator& comm, std::span<ContextId> ids) {
  const ContextIdAllocation allocation(
      comm.engine(), std::vector(ids.size(), board::AllocateContextId{.members = comm.members(),
                                                                      .is_loan = true}));
  comm.engine().wait_until([&] { return allocation.done(); });
  std::ranges::transform(allocation.replies(), ids.begin(),
                         [](const auto& reply) { return reply.group.value_or(ContextId{}); });
}

}  // namespace

Status SpareContextIds::refill(Communicator& comm) {
  const std::uint64_t creation = engine_.begin_creation();
  std::array<ContextId, batch_max> fresh{};
  Status status = synchronize(comm);
  if (status.ok() && comm.rank() == 0 && held_count < held_max)
    allocate(comm, std::span(fresh).first(std::min(creations_, batch_max)));
  if (status.ok()) status = broadcast_bytes(comm, 0, std::as_writable_bytes(std::span(fresh)));
  for (const ContextId id : fresh) {
    if (!status.ok() || id == ContextId{}) continue;
    // The agent hears of each id as the result of a creation, which it need not have seen begin.
    engine_.end_creation(engine_.begin_voted_creation(), id);
    ids_.insert(ids_.begin(), id);
    ++held_count;
  }
  engine_.end_creation(creation, std::nullopt);
  return status;
}

std::optional<ContextId> SpareContextIds::take(std::size_t count, std::size_t own) {
  std::optional<ContextId> taken;
  for (std::size_t index = 0; index < count; ++index, ids_.pop_back(), --held_count) {
    if (index == own) {
      taken = ids_.back();
    } else if (!engine_.finalized_) {
      engine_.release_context_id(ids_.back());
    }
  }
  return taken;
}

}  // namespace tocsin::messaging
