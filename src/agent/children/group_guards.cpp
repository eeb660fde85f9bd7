#include "agent/children/group_guards.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "agent/children/process_table.hpp"
#include "agent/limits.hpp"
#include "base/error.hpp"
#include "base/group_report.hpp"

namespace tocsin::agent {

GroupGuards::GroupGuards(const AgentContext& context, std::function<std::size_t()> process_count)
    : process_count_(std::move(process_count)) {
  if (!context.settings.protect)
    socket_.emplace(context.loop, 1, [this](std::string_view) { on_founded(socket_->sender()); });
}

std::string GroupGuards::variable() const {
  return fmt::format("{}={}", group_socket_variable, socket_ ? socket_->name() : "");
}

void GroupGuards::on_founded(pid_t group) {
  std::erase_if(guards_, [](const auto& entry) { return !entry.second.has_target(); });
  // The founder of a daemon's group exits at once, and leaves its child to the agent.
  const auto is_member = [&](pid_t child) { return ::getpgid(child) == group; };
  const bool is_ours =
      child_above(group) != 0 || std::ranges::any_of(children_of_thread(::getpid()), is_member);
  if (group <= 1 || !is_ours || guards_.contains(group) || descriptors_are_scarce()) return;
  constexpr std::size_t descriptors_per_guard = 2;
  const std::size_t for_guards = descriptors_per_guard * (guards_.size() + 1);
  if (descriptors_needed(process_count_()) + for_guards > descriptor_limit()) return;
  try {
    guards_[group] = KillGuard::to_group(group);
  } catch (const Error&) {
    // The job can do without.
  }
}

}  // namespace tocsin::agent
