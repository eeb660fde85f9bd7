#include "messaging/groups/communicator.hpp"

#include <utility>
#include <vector>

namespace tocsin::messaging {
namespace {

Members members_of(const GroupRef& group) {
  return group ? Members(group, &group->members()) : nullptr;
}

}  // namespace

Communicator::Communicator(Engine& engine, GroupKey key, GroupRef group, GroupRef remote)
    : Context(engine, key, members_of(group), group->rank_of(engine.self()).value(),
              members_of(remote)),
      group_(std::move(group)),
      remote_group_(std::move(remote)),
      peer_count_(static_cast<int>(peers().size())) {}

Communicator::~Communicator() {
  for (Communicator& child : children_) child.parent_ = parent_;
  if (parent_ != nullptr) parent_->children_.splice(parent_->children_.end(), children_);
}

void Communicator::set_policy(const FaultPolicy& policy) {
  policy_ = policy;
  losses_before_policy_ = engine().loss_count();
  Observer::unlink();
  if (policy_.range == FaultPolicy::Range::universe) engine().add(*this);

  // The members must end up alike, whether they heard the news before this call or after it.
  if (revoked()) {
    on_revoked();
  } else if (!failed().empty()) {
    on_member_failed(failed().front());
  }
}

void Communicator::adopt(Communicator& child) {
  child.parent_ = this;
  children_.push_back(child);
  for (Communicator* ancestor = this; ancestor != nullptr; ancestor = ancestor->parent_) {
    if (ancestor->policy_.revokes_derived && ancestor->revoked()) child.revoke();
  }
}

AgreementKey Communicator::next_agreement(AgreementSeries series) {
  return {key(), series, agreements_[static_cast<std::size_t>(series)]++};
}

void Communicator::on_revoked() {
  if (policy_.revokes_derived) revoke_descendants();
}

void Communicator::on_member_failed(ProcessId /*process*/) {
  if (policy_.range != FaultPolicy::Range::operation) revoke();
}

void Communicator::on_deaths() {
  if (engine().loss_count() > losses_before_policy_) revoke();
}

void Communicator::revoke_descendants() {
  // Failing a transfer may let go of a communicator, which rearranges the family.
  std::vector<CommunicatorRef> descendants{share()};
  for (std::size_t next = 0; next < descendants.size(); ++next) {
    for (Communicator& child : descendants[next]->children_) descendants.push_back(child.share());
  }
  for (std::size_t next = 1; next < descendants.size(); ++next) descendants[next]->revoke();
}

}  // namespace tocsin::messaging
