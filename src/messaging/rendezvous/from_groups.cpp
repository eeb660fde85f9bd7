#include "messaging/rendezvous/from_groups.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "messaging/groups/context_id_allocation.hpp"
#include "messaging/groups/intercomm_creation.hpp"
#include "messaging/groups/plain_collectives.hpp"

namespace tocsin::messaging {
namespace {

constexpr int fanout = 8;  // The children of rank r are 8r + 1 to 8r + 8.

// Nobody can be left waiting in a group of one.
CommunicatorRef foster_parent_of(const Mailbox& mailbox, const Group& group) {
  const CommunicatorRef foster = mailbox.foster_parent.lock();
  const auto is_member = [&](ProcessId process) { return foster->group()->contains(process); };
  return foster && group.size() > 1 && std::ranges::all_of(group.members(), is_member) ? foster
                                                                                       : nullptr;
}

// Includes the members and the foster parent, so that a retry without the dead ones, or after a
// repair, gets no message of the failed attempt.
std::string topic_of(const Group& group, const Communicator* foster, std::string_view name) {
  const Bytes members = wire::encode(group.members());
  const std::string_view text(reinterpret_cast<const char*>(members.data()), members.size());
  const ContextId parent = foster != nullptr ? foster->context_id() : ContextId{};
  return fmt::format("create {:x} {}.{} {}", std::hash<std::string_view>()(text), parent.id,
                     parent.epoch, name);
}

// Once all members have entered, rank 0 allocates the id, which then goes down the same tree.
Status agree_on_context_id(Mailbox& mailbox, const Group& group, const Communicator* foster,
                           const std::string& topic, std::optional<ContextId>& context_id) {
  Engine& engine = mailbox.engine();
  std::size_t deaths_seen = 0;
  const auto death_of_member = [&]() -> std::optional<Status> {
    if (std::exchange(deaths_seen, engine.failure_count()) == deaths_seen) return std::nullopt;
    for (const ProcessId member : group.members()) {
      if (engine.is_dead(member)) return Status::death_of(member);
    }
    return std::nullopt;
  };
  const int rank = group.rank_of(engine.self()).value();
  const int first_child = rank * fanout + 1;
  const int end = std::min(first_child + fanout, group.size());

  Mailbox::Words words;  // The id and its epoch, or nothing if no id is left.
  const auto receive_from = [&](ProcessId member) {
    mailbox.watch(member);
    return mailbox.receive(member, topic, words, [&]() -> std::optional<Status> {
      if (const std::optional<Status> death = death_of_member()) return death;
      if (foster != nullptr && foster->revoked() && foster->policy().revokes_derived)
        return Status::revocation();
      if (mailbox.has_closed(member)) return Status{.failure = FailureKind::member_has_left};
      return std::nullopt;
    });
  };
  for (int child = first_child; child < end; ++child) {
    const Status status = receive_from(group[child]);
    if (!status.ok()) return status;
  }
  if (rank > 0) {
    const ProcessId parent = group[(rank - 1) / fanout];
    mailbox.send(parent, topic);
    const Status status = receive_from(parent);
    if (!status.ok()) return status;
  } else if (const auto allocated = allocate_context_id(engine, group)) {
    words = {std::to_string(allocated->id), std::to_string(allocated->epoch)};
  }
  for (int child = first_child; child < end; ++child) mailbox.send(group[child], topic, words);
  if (words.empty()) return {.failure = FailureKind::out_of_context_ids};
  context_id = {static_cast<std::uint32_t>(std::stoul(words[0])),
                static_cast<std::uint32_t>(std::stoul(words[1]))};
  return {};
}

// Makes `leaders`, a communicator of this process and the other leader.
LeaderChannel open_channel(Mailbox& mailbox, const OtherLeader& other, CommunicatorRef& leaders) {
  if (!other.status.ok()) return {.failure = other.status};
  const ProcessId self = mailbox.engine().self();
  const GroupRef pair = make_group({std::min(self, other.process), std::max(self, other.process)});
  const Status status = create_from_group(mailbox, pair, "leaders " + other.name, leaders);
  if (!status.ok()) return {.failure = status};
  leaders->mark_disconnected();
  return {.comm = leaders.get(), .other_leader = 1 - leaders->rank(), .is_private = true};
}

}  // namespace

Status create_from_group(Mailbox& mailbox, const GroupRef& group, std::string_view name,
                         CommunicatorRef& result) {
  Engine& engine = mailbox.engine();
  engine.check_for_faults();
  const std::uint64_t request_id = engine.begin_creation();
  std::optional<ContextId> context_id;
  const CommunicatorRef foster = foster_parent_of(mailbox, *group);
  Status status = agree_on_context_id(mailbox, *group, foster.get(),
                                      topic_of(*group, foster.get(), name), context_id);
  CommunicatorRef made;
  if (context_id) made = std::make_shared<Communicator>(engine, *context_id, group);
  engine.end_creation(request_id, context_id);
  if (!made) return status;
  if (foster) foster->adopt(*made);

  // No member may succeed before all have the communicator. A revoke that ends the barrier without
  // a death comes from a member that has already succeeded, so this one succeeds too.
  made->mark_known_to_all();
  status = synchronize(*made);
  if (status.failure == FailureKind::revoked)
    status = made->failed().empty() ? Status{} : Status::death_of(made->failed().front());
  if (status.ok()) {
    result = std::move(made);
  } else {
    made->revoke();
  }
  return status;
}

Status create_intercomm(Mailbox& mailbox, Communicator& local, int leader, const OtherLeader& other,
                        CommunicatorRef& result) {
  CommunicatorRef leaders;
  const LeaderChannel channel =
      local.rank() == leader ? open_channel(mailbox, other, leaders) : LeaderChannel{};
  return create_intercomm(local, leader, channel, result);
}

void report_failure(Mailbox& mailbox, const OtherLeader& other, const Status& failure) {
  CommunicatorRef leaders;
  const LeaderChannel channel = open_channel(mailbox, other, leaders);
  if (leaders) report_failure(channel, failure);
}

}  // namespace tocsin::messaging
