#include "messaging/groups/communicator.hpp"

#include <utility>
#include <vector>

namespace tocsin::messaging {
namespace {

ProcessList members_of(const GroupRef& group) {
  return group ? ProcessList(group, &group->members()) : nullptr;
}

}  // namespace

Communicator::Communicator(Engine& engine, ContextId context_id, GroupRef group, GroupRef remote)
    : Context(engine, context_id, members_of(group), group->rank_of(engine.self()).value(),
              members_of(remote)),
      group_(std::move(group)),
      remote_group_(std::move(remote)),
      peer_count_(static_cast<int>(peers().size())) {}

Communicator::~Communicator() {
  ListHook<Communicator>::unlink();  // Before `root_`, which may be the parent, is released.
  for (Communicator& child : children_) child.parent_ = parent_;
  if (parent_ != nullptr) parent_->children_.splice(parent_->children_.end(), children_);
}

void Communicator::set_policy(const FaultPolicy& policy) {
  policy_ = policy;
  failures_before_policy_ = engine().failure_count();
  Observer::unlink();
  if (policy_.range == FaultPolicy::Range::universe) engine().add(*this);

  // Members must reach the same state, whether they learned of a fault before this call or after.
  if (revoked()) {
    on_revoked();
  } else if (!failed().empty()) {
    on_member_failed(failed().front());
  }
}

CommunicatorRef Communicator::root_for_derived() {
  if (root_) return root_;
  return policy_.revokes_derived ? share() : nullptr;
}

bool Communicator::hands_down_revokes() const {
  const Communicator* each = this;
  while (each != nullptr && !each->policy_.revokes_derived) each = each->parent_;
  return each != nullptr;
}

void Communicator::adopt(Communicator& child, CommunicatorRef root) {
  child.parent_ = this;
  if (is_inter()) child.merges_first = merges_first;
  child.root_ = std::move(root);
  children_.push_back(child);
  if (child.root_ && child.root_->revoked()) child.revoke_locally();
  for (Communicator* ancestor = this; ancestor != nullptr; ancestor = ancestor->parent_) {
    if (ancestor->policy_.revokes_derived && ancestor->revoked()) child.revoke();
  }
}

std::optional<ProcessId> Communicator::cause_of_revoke() const {
  for (const Communicator* each = this; each != nullptr; each = each->parent_) {
    const bool follows_deaths = each->policy_.range != FaultPolicy::Range::operation;
    if (follows_deaths && !each->failed().empty()) return each->failed().front();
  }
  return std::nullopt;
}

AgreementKey Communicator::next_agreement(AgreementSeries series) {
  return {context_id(), series, agreements_[static_cast<std::size_t>(series)]++};
}

void Communicator::on_member_failed(ProcessId /*process*/) {
  if (!is_inter()) engine().losses().add_group(local());
  if (policy_.range == FaultPolicy::Range::operation) return;
  // The dead process is a member of the root too, so one revoke notice for the root covers both.
  const bool root_follows = root_ && root_->policy_.range != FaultPolicy::Range::operation;
  (root_follows ? root_ : share())->revoke();
}

void Communicator::on_deaths() {
  if (engine().failure_count() > failures_before_policy_) revoke();
}

void Communicator::on_revoked() {
  if (children_.empty()) return;
  // Hold references first: failing a transfer may free a communicator, which changes the tree.
  std::vector<CommunicatorRef> descendants{share()};
  for (std::size_t next = 0; next < descendants.size(); ++next) {
    for (Communicator& child : descendants[next]->children_) descendants.push_back(child.share());
  }
  for (std::size_t next = 1; next < descendants.size(); ++next) {
    Communicator& descendant = *descendants[next];
    if (descendant.root_ && descendant.root_->revoked()) {
      descendant.revoke_locally();
    } else if (policy_.revokes_derived) {
      descendant.revoke();
    }
  }
}

}  // namespace tocsin::messaging
