#include "agent/waits/progress_monitor.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>

#include "agent/job/wording.hpp"
#include "agent/status/live_processes.hpp"
#include "agent/status/wait_for_analysis.hpp"
#include "board/brake.hpp"

namespace tocsin::agent {
namespace {

using status::Activity;
using status::ProcessActivity;

constexpr int checks_per_warning = 10;
constexpr std::size_t names_max = 3;

std::string list_of(const AgentContext& context, const std::vector<ProcessActivity>& members) {
  std::vector<std::string> names;
  for (const ProcessActivity& member : members | std::views::take(names_max)) {
    names.push_back(fmt::format("{} (pid {} on {})", member.name(), member.pid,
                                context.name_of(member.id.node)));
  }
  return list_with_rest(names, members.size());
}

// Empty if nobody is waiting, as when all ranks compute.
std::optional<std::string> describe_wait_for(const AgentContext& context,
                                             std::vector<ProcessActivity> members) {
  if (std::ranges::count(members, Activity::waiting, &ProcessActivity::activity) == 0) {
    for (ProcessActivity& member : members) {
      if (member.activity == Activity::finalizing)
        member = {member.id, member.rank, member.pid, Activity::waiting};
    }
  }
  std::optional<status::WaitForAnalysis> wait_for = status::analyze_wait_for_graph(members);
  if (!wait_for) return std::nullopt;

  std::erase_if(wait_for->awaited,
                [](const ProcessActivity& each) { return each.activity == Activity::unreachable; });
  if (!wait_for->awaited.empty()) {
    const auto is_running = [](const ProcessActivity& each) {
      return each.activity == Activity::running;
    };
    return fmt::format(
        "{}, {}, with {} of {} ranks waiting in MPI", list_of(context, wait_for->awaited),
        std::ranges::all_of(wait_for->awaited, is_running)   ? "outside MPI"
        : std::ranges::any_of(wait_for->awaited, is_running) ? "outside MPI or in MPI_Finalize"
                                                             : "already in MPI_Finalize",
        wait_for->waiting.size(), members.size());
  }
  if (wait_for->cycle.empty())
    return "ranks that are all waiting in MPI, which looks like a deadlock";
  return list_of(context, wait_for->cycle) +
         ", which wait for each other in what looks like a deadlock";
}

}  // namespace

bool is_runtime_waiting(const AgentContext& context, LocalProcesses& local_processes) {
  return local_processes.board().lease() < Clock::now() || board::brake::is_applied() ||
         std::ranges::any_of(context.waits.reported(),
                             [](const auto& wait) { return wait.kind != WaitKind::rank; });
}

ProgressMonitor::ProgressMonitor(const AgentContext& context, LocalProcesses& local_processes,
                                 std::uint16_t attempt)
    : context_(context),
      local_processes_(local_processes),
      attempt_(attempt),
      timer_(context.loop, [this] { check(); }) {
  if (context.settings.progress_warning) timer_.start(interval());
}

Duration ProgressMonitor::interval() const {
  return *context_.settings.progress_warning / checks_per_warning;
}

void ProgressMonitor::check() {
  timer_.start(interval());
  if (is_parked_) return;
  const Instant now = Clock::now();
  const bool is_explained = is_runtime_waiting(context_, local_processes_);
  idle_for_ = probe_processes(now) && !is_explained ? idle_for_ + interval() : Duration::zero();

  const bool is_idle = idle_for_ >= interval() * checks_per_warning;
  const NodeId collector = context_.first_live_node();
  const std::optional<NodeId> wanted = is_idle ? std::optional(collector) : std::nullopt;
  if (std::exchange(reported_to_, wanted) != wanted) {
    IdleReport report{attempt_};
    if (is_idle) report.processes = status::live_processes(local_processes_, now);
    context_.node.send(collector, wire::encode(AgentMessage{report}));
  }
  update_wait();  // The only node that had not reported may have been evicted.
}

// Returns whether all local processes have been idle since the previous call. A process reads its
// reply counter whenever it waits or tests. So incrementing the counter here shows at the next call
// whether it did, and costs the process nothing in between.
bool ProgressMonitor::probe_processes(Instant now) {
  bool all_idle = true;
  for (const auto& [index, process] : local_processes_.processes()) {
    if (process.has_ended()) continue;
    board::ProcessSlot& slot = local_processes_.board().slot(index);
    if (const std::optional<board::BlockedCall> wait = slot.wait.read(now)) {
      all_idle &= std::chrono::milliseconds(wait->milliseconds) >= idle_for_ + interval();
    } else {
      all_idle &= slot.replies_read != slot.reply_count++;
    }
  }
  return all_idle;
}

void ProgressMonitor::on_report(NodeId from, const IdleReport& report) {
  if (report.attempt != attempt_ || !context_.settings.progress_warning) return;
  if (report.processes) {
    idle_nodes_[from] = *report.processes;
  } else {
    idle_nodes_.erase(from);
  }
  update_wait();
}

void ProgressMonitor::update_wait() {
  for (std::size_t index = 0; index < context_.settings.nodes.size(); ++index) {
    if (context_.node.is_evicted(node_at(index))) {
      idle_nodes_.erase(node_at(index));
    } else if (!idle_nodes_.contains(node_at(index))) {
      return wait_.reset();
    }
  }
  if (wait_) return;
  std::vector<ProcessActivity> members;
  for (const auto& [node, processes] : idle_nodes_) {
    std::ranges::transform(processes, std::back_inserter(members), status::activity_of);
  }
  if (std::optional<std::string> what = describe_wait_for(context_, std::move(members))) {
    wait_ = context_.waits.add(WaitKind::rank, std::move(*what),
                               Clock::now() - *context_.settings.progress_warning);
  }
}

}  // namespace tocsin::agent
