// The rank's side of ULFM's agree and shrink: it sends its agent a vote, and waits for the
// decision. The agents run the protocol (protocol/agreement), so a rank that has voted may compute,
// or die, without delaying the others. Neither a death nor a revoke interrupts an agreement.
#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "base/agreement_types.hpp"
#include "messaging/groups/communicator.hpp"
#include "messaging/groups/context_id_allocation.hpp"
#include "messaging/groups/creation.hpp"

namespace tocsin::messaging {

// Starts on construction. An agreement of the library's own series may be destroyed before it is
// done, if the communicator is revoked.
class Agreement : public Request, private Observer {
 public:
  // Acts on the decision, and returns the request's status. By then the context knows of every
  // death in the decision. A new communicator may come with `memory` for its shared-memory
  // reductions.
  using DecisionHandler = std::function<Status(const Decision&, Descriptor memory)>;

  // The vote's `acknowledged` is filled in from the communicator. A vote that wants a group begins
  // a creation, which ends after `on_decision`.
  Agreement(Communicator& comm, AgreementSeries series, Vote vote, DecisionHandler on_decision);

 private:
  void on_reply(board::ChannelMessage<board::AgentReply>& reply) override;
  void advance() override;

  CommunicatorRef comm_;
  AgreementKey key_;
  DecisionHandler on_decision_;
  std::optional<std::uint64_t> creation_;
  std::optional<Decision> decision_;
  Descriptor memory_;
  std::optional<ContextIdAllocation> allocation_;  // Only for a communicator of one member.
};

// Sets `flags` to the bitwise AND of the survivors' flags (on an intercommunicator, the remote
// group's). Reports a process failure, at every member alike, unless all survivors had acknowledged
// every dead member.
[[nodiscard]] std::unique_ptr<Request> agree(Communicator& comm, int& flags);

// Creates a communicator of the survivors, in their old order, or null if the whole remote group
// has died. Any `flags` are agreed on in the same round, and become the bitwise AND of the voters'
// flags.
[[nodiscard]] std::unique_ptr<Request> shrink(Communicator& comm, CommunicatorCallback deliver,
                                              std::uint64_t* flags = nullptr);

}  // namespace tocsin::messaging
