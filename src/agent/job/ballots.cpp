#include "agent/job/ballots.hpp"

#include <sys/mman.h>

#include <vector>

#include "agent/limits.hpp"

namespace tocsin::agent {
namespace {

// A wake-up costs more than a letter. So after this many voters the agent wakes only one in so
// many, who wakes the others while the agent writes on.
constexpr std::size_t party_size = 8;

}  // namespace

void Ballots::cast(ProcessId voter, const board::Agree& request) {
  if (request.vote.wants_group) {
    node_.on_creation_began(voter, request.ticket);
    tickets_[{voter, request.key}] = request.ticket;
  }
  node_.agree(voter, request.key, request.members, request.vote);
}

void Ballots::forget(ProcessId voter) {
  std::erase_if(tickets_, [&](const auto& entry) { return entry.first.first == voter; });
}

bool Ballots::deliver(Process& voter, const protocol::Decided& decided) {
  const std::optional<GroupKey> group = decided.decision.new_group;
  if (const auto ticket = tickets_.extract({voter.id(), decided.key})) {
    node_.on_creation_ended(voter.id(), ticket.mapped(), group);
  }
  std::vector<int> descriptors;
  if (group && memory_for(*group)) descriptors.push_back(memory_.get());

  const board::Decided reply{decided.key, decided.decision};
  if (++delivered_ > party_size) {
    if (delivered_ % party_size != 0) {
      voter.send_quietly(reply, descriptors);
      return true;
    }
    crew_.board().ask_for_help();
  }
  voter.send(reply, descriptors);
  return false;
}

void Ballots::end_batch() {
  delivered_ = 0;
  memory_.reset();
}

// It only makes the group's first collectives faster, so the members may all go without.
const Descriptor& Ballots::memory_for(GroupKey group) {
  if (std::exchange(newest_group_, group) == group) return memory_;
  memory_ = Descriptor(descriptors_are_scarce() ? -1 : ::memfd_create("tocsin-pool", MFD_CLOEXEC));
  const auto size = static_cast<off_t>(crew_.started_count() * board::Decided::memory_per_member);
  if (memory_ && ::ftruncate(memory_.get(), size) != 0) memory_.reset();
  return memory_;
}

}  // namespace tocsin::agent
