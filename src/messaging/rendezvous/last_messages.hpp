// Finds out that a peer will start nothing more on a communicator, so that a transfer which has no
// match by then never will. It takes no collective: ranks need not end their sessions together, nor
// have the same ones. A process asks only while it waits for a transfer, and the answer travels
// behind all that the peer has sent before.
#pragma once

#include <functional>
#include <map>
#include <unordered_map>
#include <vector>

#include "messaging/rendezvous/mailbox.hpp"

namespace tocsin::messaging {

class LastMessages final : private Observer {
 public:
  explicit LastMessages(Mailbox& mailbox);

  // This process will start nothing more on `context`. Destroying it implies that.
  void finish(Context& context);
  // Waits until `peer` has finished with `context` or is gone, or until `is_needless()`.
  // The context must exist at the call.
  void await(ContextId context, ProcessId peer, const std::function<bool()>& is_needless);
  // Drops the answers that `await` has kept.
  void forget(ContextId context) { has_answered_.erase(context); }

 private:
  struct Question {
    ProcessId asker;
    ContextId context;
    bool was_made_here;  // Otherwise this process may yet be creating it.
  };

  [[nodiscard]] bool has_finished(const Question& question) const;
  void advance() override;

  Mailbox& mailbox_;
  std::vector<Question> unanswered_;
  std::unordered_map<ContextId, std::map<ProcessId, bool>> has_answered_;  // Of the peers asked.
};

}  // namespace tocsin::messaging
