#include "agent/protect/commands.hpp"

#include <fmt/format.h>

namespace tocsin::agent {
namespace {

using status::Command;
using status::CommandResult;

// A command asks many times a second, so one that is silent for this long has been killed.
constexpr Duration silence_max = 10s;

std::string describe_failure(const JobResult& end) {
  return fmt::format("the job has ended with status {}{}{}", end.status,
                     end.explanation.empty() ? "" : ": ", end.explanation);
}

}  // namespace

CommandResult Commands::obey(const Command& command, const Checkpointer* checkpointer,
                             const JobResult* end) {
  if (command.kind == Command::Kind::goodbye) {
    clients_.erase(command.client);
    return {};
  }
  clients_.insert(command.client);
  silence_.start(silence_max);
  if (command.ticket && (end != nullptr || has_heard_of(command))) {
    CommandResult result = outcome_of(command, end);
    if (!result.failure.empty() || !result.outcome.empty() ||
        command.kind == Command::Kind::drain || checkpointer == nullptr)
      return result;
    if (checkpointer->shortage().has_lasted(WaitRegistry::long_wait))
      return {"the job is not saved until it has room: " + checkpointer->shortage().refusal()};
    if (!checkpointer->is_deadlocked()) return result;
    return {fmt::format("the job is not saved until it gets on: {}", deadlock_excuse)};
  }
  return end != nullptr ? CommandResult{"the job has ended"} : accept(command, checkpointer);
}

// The host that gave the ticket may have been lost before it told any other.
bool Commands::has_heard_of(const Command& command) const {
  if (command.kind == Command::Kind::checkpoint) return demands_.wanted_stamp() >= command.ticket;
  if (command.kind == Command::Kind::stop) return demands_.stop().attempt >= command.ticket;
  return demands_.departure_of(command.node).attempt >= command.ticket;
}

CommandResult Commands::accept(const Command& command, const Checkpointer* checkpointer) {
  if (command.kind == Command::Kind::drain) {
    if (index_of(command.node) >= context_.settings.nodes.size()) return {"there is no such node"};
    if (!context_.node.is_evicted(command.node) && !demands_.stays_any_but(command.node))
      return {"that is the job's last node, so its ranks have nowhere to go"};
    return {.ticket = demands_.ask_to_leave(command.node, Demand::State::asked, "it was drained")};
  }
  if (command.kind == Command::Kind::stop) {
    if (!has_checkpoint_folder(context_.settings))
      return {"the job has no --checkpoint-dir to save itself in"};
    return {.ticket = demands_.ask_to_stop("`tocsin checkpoint --stop` asked it to")};
  }
  if (command.ticket) demands_.ask_for_checkpoint(*command.ticket);
  if (command.ticket || checkpointer == nullptr) return {};
  demands_.ask_for_checkpoint(checkpointer->next_stamp());
  return {.ticket = checkpointer->next_stamp()};
}

CommandResult Commands::outcome_of(const Command& command, const JobResult* end) const {
  const std::uint64_t ticket = *command.ticket;
  if (command.kind == Command::Kind::checkpoint) {
    const bool uses_disk = has_checkpoint_folder(context_.settings);
    const store::Confirmed confirmed = store_.confirmed();
    const store::Version& newest = (uses_disk ? confirmed.on_disk : confirmed.in_memory).version;
    if (newest.stamp >= ticket) {
      return {.outcome = fmt::format("Checkpoint {} is {}.", newest.label,
                                     uses_disk ? "on disk" : "in memory")};
    }
    if (const auto& [flush, reason] = confirmed.flush_failure; flush.version.stamp >= ticket) {
      if (end == nullptr && carry_limit_.blame(flush.version.stamp, reason)) {
        demands_.ask_for_checkpoint(flush.version.stamp + 1);
        return {};
      }
      return {fmt::format("checkpoint {} is in memory, but did not reach the disk: {}",
                          flush.version.label, reason)};
    }
    return {end != nullptr ? "the job ended before that checkpoint was confirmed" : ""};
  }

  const bool drains = command.kind == Command::Kind::drain;
  if (drains && index_of(command.node) >= context_.settings.nodes.size())
    return {"there is no such node"};
  if (drains && context_.node.is_evicted(command.node)) return {.outcome = CommandResult::has_left};
  if (end != nullptr) {
    if (end->status == saved_status && demands_.is_stopping())
      return {.outcome = CommandResult::has_stopped};
    return end->status == 0 ? CommandResult{.outcome = "The job has finished."}
                            : CommandResult{describe_failure(*end)};
  }
  const Demand demand = drains ? demands_.departure_of(command.node) : demands_.stop();
  return {!demand.stands() && demand.attempt >= ticket ? demand.text : ""};
}

}  // namespace tocsin::agent
