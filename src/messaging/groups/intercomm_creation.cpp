#include "messaging/groups/intercomm_creation.hpp"

#include <optional>
#include <tuple>
#include <utility>

#include "base/wire.hpp"
#include "messaging/engine/receive.hpp"
#include "messaging/engine/send.hpp"
#include "messaging/groups/context_id_allocation.hpp"
#include "messaging/groups/creation_spec.hpp"
#include "messaging/groups/plain_collectives.hpp"

namespace tocsin::messaging {
namespace {

// A leader describes its own group to the other leader, and then the remote group to its own.
struct LeaderMessage {
  FailureKind failure = FailureKind::none;
  ProcessId failed{};
  std::vector<ProcessId> members;
  std::vector<NodeId> homes;  // Of the members.
  std::optional<ContextId> context_id;
  bool merges_first = false;  // Of the remote group.

  [[nodiscard]] Status status() const { return {.failure = failure, .failed = failed}; }
  [[nodiscard]] static LeaderMessage from(const Status& status) {
    return {status.failure, status.failed};
  }
  static auto fields(auto& self) {
    return std::tie(self.failure, self.failed, self.members, self.homes, self.context_id,
                    self.merges_first);
  }
};

// Returns the other leader's message, or the failure that prevented the exchange.
LeaderMessage exchange(const LeaderChannel& channel, const LeaderMessage& ours) {
  Communicator& comm = *channel.comm;
  const MatchKey other{(comm.is_inter() ? comm.remote_offset() : 0) + channel.other_leader,
                       private_creation_tag(channel.tag), MatchClass::creation};
  const Bytes outgoing = wire::encode(ours);
  Send send;
  send.start(comm, other, outgoing);

  Bytes incoming;
  const Status status = receive_any_length(comm, other, incoming);
  comm.engine().wait(send);
  return status.ok() ? wire::decode<LeaderMessage>(incoming).value() : LeaderMessage::from(status);
}

// The leaders' ranks and the members' homes outlast a repair. The ids only break a tie.
bool merges_first(const LeaderChannel& channel, const LeaderMessage& ours,
                  const LeaderMessage& theirs) {
  if (channel.is_private)
    return std::tie(ours.homes, ours.members) < std::tie(theirs.homes, theirs.members);
  return channel.comm->is_inter() ? channel.comm->merges_first
                                  : channel.comm->rank() < channel.other_leader;
}

// Run by the two leaders. Returns the remote group and the context id, or a failure.
LeaderMessage negotiate(Communicator& local, const LeaderChannel& channel, const Status& entered) {
  if (channel.comm == nullptr) return LeaderMessage::from(channel.failure);
  LeaderMessage ours = LeaderMessage::from(entered);
  ours.members = local.members();
  ours.homes = local.engine().homes().of(ours.members);
  LeaderMessage theirs = exchange(channel, ours);
  if (!entered.ok()) return LeaderMessage::from(entered);
  if (!theirs.status().ok()) return theirs;

  theirs.merges_first = !merges_first(channel, ours, theirs);
  const bool allocates = ours.members.front() < theirs.members.front();
  std::optional<ContextId> context_id;
  if (allocates) {
    ours.members.insert(ours.members.end(), theirs.members.begin(), theirs.members.end());
    context_id = allocate_context_id(local.engine(), Group(std::move(ours.members)));
  }
  const LeaderMessage answer = exchange(channel, {.context_id = context_id});
  if (!allocates) context_id = answer.context_id;

  theirs.failure =
      !context_id && answer.status().ok() ? FailureKind::out_of_context_ids : answer.failure;
  theirs.failed = answer.failed;
  theirs.context_id = context_id;
  return theirs;
}

// Passes a revoke on to the leaders' private channel, so that it ends the waits there too.
class RevokeRelay final : private Observer {
 public:
  RevokeRelay(const Communicator& from, Communicator& to) : from_(from), to_(to) {
    from.engine().add(*this);
  }

 private:
  void advance() override {
    if (from_.revoked() && !to_.revoked()) to_.revoke();
  }

  const Communicator& from_;
  Communicator& to_;
};

}  // namespace

Status create_intercomm(Communicator& local, int leader, const LeaderChannel& channel,
                        CommunicatorRef& result) {
  Engine& engine = local.engine();
  const std::uint64_t request_id = engine.begin_creation();
  const Status entered = synchronize(local);

  std::optional<RevokeRelay> relay;
  if (channel.is_private) relay.emplace(local, *channel.comm);
  LeaderMessage message;
  if (local.rank() == leader) message = negotiate(local, channel, entered);
  Status status = entered;
  if (status.ok()) status = broadcast_value(local, leader, message);
  if (status.ok()) status = message.status();

  CommunicatorRef joined;
  if (message.context_id) {
    engine.homes().record(message.members, message.homes);
    joined = std::make_shared<Communicator>(engine, *message.context_id, local.group(),
                                            make_group(std::move(message.members)));
  }
  engine.end_creation(request_id, message.context_id);
  if (status.ok()) status = synchronize(local);

  // The outcome must not travel on the new communicator, which the first member to get it may
  // revoke.
  LeaderMessage outcome = LeaderMessage::from(status);
  if (local.rank() == leader && message.status().ok()) outcome = exchange(channel, outcome);
  if (status.ok()) status = broadcast_value(local, leader, outcome);
  if (status.ok()) status = outcome.status();

  if (status.ok()) {
    // `local` may be MPI_COMM_SELF, which no revoke reaches. A leader's revoke reaches all members.
    const bool is_of_channel = channel.comm != nullptr && channel.comm->hands_down_revokes() &&
                               !local.hands_down_revokes();
    (is_of_channel ? *channel.comm : local).adopt(*joined);
    joined->merges_first = !message.merges_first;
    result = std::move(joined);
  } else if (joined) {
    joined->revoke();
  }
  return status;
}

void report_failure(const LeaderChannel& channel, const Status& failure) {
  exchange(channel, LeaderMessage::from(failure));
}

}  // namespace tocsin::messaging
