#include "messaging/groups/keys.hpp"

namespace tocsin::messaging {
namespace {

std::uint64_t next_ticket = 0;

}  // namespace

KeyLoan::KeyLoan(Engine& engine, const std::vector<Group>& groups)
    : first_ticket_(next_ticket), keys_(groups.size()), awaited_(groups.size()) {
  next_ticket += groups.size();
  engine.add(*this);
  for (std::size_t index = 0; index < groups.size(); ++index) {
    engine.attachment().send(board::BorrowGroup{first_ticket_ + index, groups[index].members()});
  }
}

void KeyLoan::on_reply(board::Parcel<board::Reply>& reply) {
  const auto* lent = std::get_if<board::GroupLent>(&reply.message);
  if (lent == nullptr || lent->ticket - first_ticket_ >= keys_.size()) return;
  keys_[lent->ticket - first_ticket_] = lent->group;
  --awaited_;
}

std::optional<GroupKey> borrow_key(Engine& engine, const Group& group) {
  const KeyLoan loan(engine, {group});
  engine.wait_until([&] { return loan.done(); });
  return loan.key(0);
}

}  // namespace tocsin::messaging
