#pragma once

#include <functional>
#include <optional>
#include <string>

#include "agent/protect/checkpointer.hpp"

namespace tocsin::agent {

// Carries out a stop of the job, or this host's departure, once a checkpoint has made it free.
class PlannedExits {
 public:
  struct Handlers {
    std::function<void(std::uint8_t status, const std::string& text)> stop_job;
    std::function<void(const std::string& text)> leave;
  };

  // `on_change` is to call `advance`.
  PlannedExits(const AgentContext& context, ImageStore& store, Handlers handlers,
               const std::function<void()>& on_change);

  [[nodiscard]] Demands& demands() { return demands_; }
  void fail(const std::string& text) const { handlers_.stop_job(1, text); }
  // Takes whatever step has become possible. The checkpointer is null during a rollback.
  void advance(const protocol::Placement* placement, const Checkpointer* checkpointer);

 private:
  void stop(const std::string& cause, const std::optional<store::Version>& halted_at);

  const AgentContext& context_;
  ImageStore& store_;
  Handlers handlers_;
  Demands demands_;
  Timer time_limit_;
  bool is_leaving_ = false;
  Timer grace_;  // Both start when this host is asked to leave.
  Timer patience_;
  WaitRegistry::Registration stop_wait_;
  store::Version awaited_;
  Lifetime lifetime_;
};

}  // namespace tocsin::agent
