#pragma once

#include <optional>
#include <string>

#include "agent/checkpoint_server_host.hpp"
#include "agent/code/report_socket.hpp"
#include "base/lifetime.hpp"

namespace tocsin::agent {

// Stops a job of recovery.h if a disk refuses one of its processes' writes for lack of room while a
// flush may be taking that room. The flush is refused too, but its node may be lost, or its disk
// may stall, before it can say so. The program need not have looked at its write's result.
class RefusedWrites {
 public:
  explicit RefusedWrites(const AgentContext& context);

  // NAME=VALUE, by which a process finds this agent.
  [[nodiscard]] std::string variable() const;
  void report_to(CheckpointServerHost& server) { server_ = &server; }
  // For when the local processes are gone. False while a refusal may yet stop the job.
  [[nodiscard]] bool lets_job_succeed();

 private:
  void on_refusal();
  void stop_job();

  EventLoop& loop_;
  std::optional<ReportSocket> socket_;
  CheckpointServerHost* server_ = nullptr;
  int unjudged_count_ = 0;
  std::optional<store::Version> suspect_;  // Of that flush.
  Timer grace_{loop_, [this] { stop_job(); }};
  Lifetime lifetime_;
};

}  // namespace tocsin::agent
