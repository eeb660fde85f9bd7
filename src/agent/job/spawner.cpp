#include "agent/job/spawner.hpp"

#include <csignal>

#include "base/error.hpp"

namespace tocsin::agent {
namespace {

// Without a limit, a program that starts but cannot reach MPI_Init (because a library is missing,
// for example) would be replaced forever.
constexpr int startup_failures_max = 16;
// MPI_Comm_spawn may try again after this long. A repair may not, since it tries until it is
// refused.
constexpr Duration pause_after_failures = 10s;

}  // namespace

void Spawner::admit(Admission admission) {
  admission_ = admission;
  for (auto& [parent, spawn] : std::exchange(held_, {})) request(parent, std::move(spawn));
}

void Spawner::request(ProcessId parent, board::Spawn request) {
  // The children of one call complete MPI_Init only together.
  const auto earlier = pending_.lower_bound({parent, 0});
  const bool has_begun = earlier != pending_.end() && earlier->first.first == parent;
  if (admission_ == Admission::held && !has_begun) {
    held_.emplace_back(parent, std::move(request));
    return;
  }
  if (admission_ == Admission::deferred && !has_begun)
    return on_done({parent, {.request_id = request.request_id, .is_deferred = true}});
  const std::optional<NodeId> host = local_processes_.names().host_for_spawn(request.node);
  if (!host || index_of(*host) >= context_.settings.nodes.size() ||
      context_.node.is_evicted(*host)) {
    return on_done({parent, {.request_id = request.request_id}});
  }
  ++request_count_;
  spawn_requested_ = true;
  pending_.emplace(std::pair(parent, request.request_id), *host);
  context_.node.send(*host, wire::encode(AgentMessage{SpawnRequest{parent, std::move(request)}}));
}

void Spawner::on_spawn_request(const SpawnRequest& wanted) {
  const auto finish =
      std::bind_front(&Spawner::reply, this, wanted.parent, wanted.request.request_id);
  if (wanted.parent.attempt != attempt_ || local_processes_.is_terminated() ||
      context_.node.is_dead(wanted.parent) ||
      (!wanted.request.is_last_resort && host_health_.refuses_spawn(wanted.request.repairs))) {
    return finish(std::nullopt, "");
  }
  if (startup_failures_ >= startup_failures_max &&
      (wanted.request.repairs || Clock::now() < last_failure_ + pause_after_failures)) {
    return finish(std::nullopt, "the processes started here keep ending before MPI_Init");
  }
  has_spawned_since_failure_ = true;
  try {
    local_processes_.spawn(wanted.parent, wanted.request, finish);
  } catch (const Error& error) {
    finish(std::nullopt, error.what());
  }
}

void Spawner::reply(ProcessId parent, std::uint64_t request_id, std::optional<ProcessId> process,
                    const std::string& error) {
  if (process && local_processes_.find(*process) != nullptr)
    context_.node.on_creation_began(*process, 0);
  if (!error.empty()) context_.log.record({"spawn_failed", error});
  context_.node.send(parent.node,
                     wire::encode(AgentMessage{SpawnReply{parent, {request_id, process}}}));
}

void Spawner::on_done(const SpawnReply& done) {
  pending_.erase({done.parent, done.reply.request_id});
  board::Spawned reply = done.reply;
  if (reply.process && index_of(reply.process->node) >= context_.settings.nodes.size())
    reply.process.reset();
  if (reply.process) reply.process = local_processes_.names().for_ranks(*reply.process);
  if (Process* parent = local_processes_.find(done.parent)) parent->send(reply);
}

void Spawner::on_exit_record(const ExitRecord& record) {
  // SIGKILL comes from outside, and says nothing of the program.
  if (record.stage != ExitRecord::Stage::started || record.job_status() == 128 + SIGKILL) return;
  last_failure_ = Clock::now();
  if (std::exchange(has_spawned_since_failure_, false)) ++startup_failures_;
}

void Spawner::on_eviction(NodeId node) {
  for (const auto& [request, asked] : std::map(pending_)) {
    if (asked == node) on_done({request.first, {.request_id = request.second}});
  }
}

}  // namespace tocsin::agent
