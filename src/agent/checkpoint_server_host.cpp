#include "agent/checkpoint_server_host.hpp"

#include <algorithm>

#include "store/server.hpp"

namespace tocsin::agent {

void CheckpointServerHost::on_eviction(NodeId node) {
  evicted_.push_back(node);
  if (server_) server_->on_eviction(node);
}

void CheckpointServerHost::dial_server(NodeId node) {
  context_.loop.post([this, node] { connections_.dial(node, CheckpointServerLink{}); });
}

void CheckpointServerHost::on_link_stalled(NodeId node, Instant since) {
  context_.loop.post(
      [this, node, since] { context_.node.report_stalled_link(Clock::now(), node, since); });
}

void CheckpointServerHost::log(LogEvent event) { context_.log.record(std::move(event)); }

void CheckpointServerHost::print(std::string text) {
  context_.loop.post([this, text = std::move(text)] { context_.print(text); });
}

void CheckpointServerHost::on_failure(const Error& error) {
  context_.loop.post([this, error] { leave_(error); });
}

store::ServerInterface& CheckpointServerHost::server() {
  if (!server_) {
    const AgentSettings& settings = context_.settings;
    store::DiskTimeouts timeouts{.outage = settings.outage_timeout};
    if (settings.stall_timeout)
      timeouts.slow = std::min(timeouts.slow, *settings.stall_timeout / 3);
    const store::FolderUser user{
        .job = settings.job,
        .checked_folder = settings.protect ? settings.protect->checked_folder : "",
        .on_refusal = [this](const std::string& text) {
          context_.loop.post([this, text] { stop_job_(text); });
        }};
    server_ = store::start_server(*this, settings.self, settings.nodes.size(), timeouts,
                                  settings.checkpoint_room, user);
    for (const NodeId node : evicted_) server_->on_eviction(node);
  }
  return *server_;
}

}  // namespace tocsin::agent
