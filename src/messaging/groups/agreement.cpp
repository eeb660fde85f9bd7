#include "messaging/groups/agreement.hpp"

#include <algorithm>
#include <utility>

namespace tocsin::messaging {
namespace {

GroupRef survivors(const GroupRef& group, const Decision& decision) {
  if (!group || decision.dead.empty()) return group;
  return make_group(members_if(*group, [&](ProcessId member) {
    return !std::ranges::binary_search(decision.dead, member);
  }));
}

CommunicatorRef communicator_of_survivors(Communicator& comm, const Decision& decision) {
  const GroupRef remote = survivors(comm.remote_group(), decision);
  if (!decision.new_group || (remote && remote->size() == 0)) return nullptr;
  return std::make_shared<Communicator>(comm.engine(), *decision.new_group,
                                        survivors(comm.group(), decision), remote);
}

// Other ranks that the revoke woke may still be in their calls, and their votes are needed anyway.
void yield_if_single_core(Communicator& comm) {
  if (comm.revoked()) comm.engine().yield_if_single_core();
}

}  // namespace

Agreement::Agreement(Communicator& comm, AgreementSeries series, Vote vote,
                     DecisionHandler on_decision)
    : comm_(comm.share()), key_(comm.next_agreement(series)), on_decision_(std::move(on_decision)) {
  Engine& engine = comm.engine();
  if (vote.wants_group) creation_ = engine.begin_voted_creation();
  engine.check_for_faults();
  const auto acknowledged = comm.failed().first(comm.acknowledged());
  vote.acknowledged.assign(acknowledged.begin(), acknowledged.end());
  std::ranges::sort(vote.acknowledged);
  engine.add(*this);
  if (comm.members().size() > 1) {
    engine.agent_client().send(
        board::Agree{key_, comm.members(), std::move(vote), creation_.value_or(0)});
    return;
  }
  // The agent could not tell one process's MPI_COMM_SELF from another's, so a lone member decides
  // by itself, and reports the creation that the agent would have inferred from its vote.
  decision_ = Decision{.flags = vote.flags};
  if (creation_) {
    engine.agent_client().send(board::CreationBegan{*creation_});
    allocation_.emplace(engine, std::vector{board::AllocateContextId{.members = comm.members()}});
  }
  Agreement::advance();
}

void Agreement::on_reply(board::ChannelMessage<board::AgentReply>& reply) {
  const auto* decided = std::get_if<board::AgreementDecided>(&reply.message);
  if (decided == nullptr || decided->key != key_) return;
  decision_ = decided->decision;
  if (!reply.descriptors.empty()) memory_ = std::move(reply.descriptors.front());
}

void Agreement::advance() {
  // Wait until this process knows of every death in the decision, so that a program that then
  // acknowledges failures and agrees again has acknowledged them all.
  const auto is_known = [this](ProcessId dead) { return comm_->engine().is_dead(dead); };
  if (!decision_ || !std::ranges::all_of(decision_->dead, is_known)) return;
  if (allocation_) {
    if (!allocation_->done()) return;
    decision_->new_group = allocation_->replies().front().group;
    comm_->engine().agent_client().send(board::CreationEnded{*creation_, decision_->new_group});
  }
  Observer::unlink();
  complete(on_decision_(*decision_, std::exchange(memory_, {})));
  if (creation_) comm_->engine().end_voted_creation(*creation_);
}

std::unique_ptr<Request> agree(Communicator& comm, int& flags) {
  yield_if_single_core(comm);
  // Each side of an intercommunicator votes in its own half of the 64 bits, and reads the other
  // half.
  const int own_half = comm.local_offset() == 0 ? 0 : 32;
  const int read_half = comm.is_inter() ? 32 - own_half : own_half;
  const std::uint64_t cleared = ~static_cast<std::uint32_t>(flags);

  const auto on_decision = [&flags, read_half](const Decision& decision, const Descriptor&) {
    flags = static_cast<int>(decision.flags >> read_half);
    return decision.all_acknowledged ? Status{} : Status::death_of(decision.dead.front());
  };
  return std::make_unique<Agreement>(comm, AgreementSeries::program,
                                     Vote{.flags = ~(cleared << own_half)}, on_decision);
}

std::unique_ptr<Request> shrink(Communicator& comm, CommunicatorCallback deliver,
                                std::uint64_t* flags) {
  yield_if_single_core(comm);
  auto on_decision = [flags, &comm, deliver = std::move(deliver)](const Decision& decision,
                                                                  const Descriptor& memory) {
    if (flags != nullptr) *flags = decision.flags;
    Losses& losses = comm.engine().losses();
    losses.note_seen(decision.dead);
    if (!decision.dead.empty()) losses.add_group(comm.local());
    CommunicatorRef shrunk = communicator_of_survivors(comm, decision);
    if (shrunk) shrunk->merges_first = comm.merges_first;
    if (shrunk && memory) shrunk->collectives().node_sharing().open_at_once(memory);
    if (!shrunk && decision.new_group) {
      comm.engine().agent_client().send(board::ReleaseContextId{*decision.new_group});
    }
    deliver(std::move(shrunk));
    return decision.new_group ? Status{} : Status{.failure = FailureKind::out_of_context_ids};
  };
  Vote vote{.wants_group = true};
  if (flags != nullptr) vote.flags = *flags;
  return std::make_unique<Agreement>(comm, AgreementSeries::program, std::move(vote),
                                     std::move(on_decision));
}

}  // namespace tocsin::messaging
