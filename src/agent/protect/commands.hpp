#pragma once

#include <set>

#include "agent/messages.hpp"
#include "agent/protect/checkpointer.hpp"
#include "agent/status/reports.hpp"

namespace tocsin::agent {

// Takes `tocsin checkpoint` and `tocsin drain`, and tells them what came of it. A command sends
// its order, and then asks with the ticket that it got until there is an outcome. Any host can
// answer.
class Commands {
 public:
  Commands(const AgentContext& context, ImageStore& store, CarryLimit& carry_limit,
           Demands& demands)
      : context_(context), store_(store), carry_limit_(carry_limit), demands_(demands) {}

  // `checkpointer` is null during a rollback, and `end` until the job is over.
  [[nodiscard]] status::CommandResult obey(const status::Command& command,
                                           const Checkpointer* checkpointer, const JobResult* end);
  // Whether a command has yet to hear its outcome. It could not tell an exit from a crash.
  [[nodiscard]] bool is_any_waiting() const { return !clients_.empty(); }

 private:
  [[nodiscard]] bool has_heard_of(const status::Command& command) const;
  [[nodiscard]] status::CommandResult accept(const status::Command& command,
                                             const Checkpointer* checkpointer);
  [[nodiscard]] status::CommandResult outcome_of(const status::Command& command,
                                                 const JobResult* end) const;

  const AgentContext& context_;
  ImageStore& store_;
  CarryLimit& carry_limit_;
  Demands& demands_;
  std::set<std::uint64_t> clients_;
  Timer silence_{context_.loop, [this] { clients_.clear(); }};
};

}  // namespace tocsin::agent
