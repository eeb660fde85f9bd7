#include "messaging/groups/keys.hpp"

namespace tocsin::messaging {
namespace {

// A request's ticket names the creation in its high bits, and the group in these low ones.
constexpr int group_bits = 24;

}  // namespace

KeyLoan::KeyLoan(Engine& engine, std::uint64_t creation, const std::vector<Group>& groups)
    : first_ticket_(creation << group_bits), keys_(groups.size()), awaited_(groups.size()) {
  engine.add(*this);
  for (std::size_t index = 0; index < groups.size(); ++index) {
    engine.attachment().send(board::BorrowGroup{first_ticket_ + index, groups[index].nodes()});
  }
}

void KeyLoan::on_reply(const board::Reply& reply) {
  const auto* lent = std::get_if<board::GroupLent>(&reply);
  if (lent == nullptr || lent->ticket - first_ticket_ >= keys_.size()) return;
  keys_[lent->ticket - first_ticket_] = lent->group;
  --awaited_;
}

std::optional<GroupKey> borrow_key(Engine& engine, std::uint64_t creation, const Group& group) {
  const KeyLoan loan(engine, creation, {group});
  engine.wait_until([&] { return loan.done(); });
  return loan.key(0);
}

}  // namespace tocsin::messaging
