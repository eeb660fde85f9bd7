#include "agent/protect/planned_exits.hpp"

#include <fmt/format.h>

#include <csignal>

namespace tocsin::agent {
namespace {

// A scheduler's signal takes a moment to reach every host, and so to be known for a stop.
constexpr Duration departure_grace = 500ms;
// Whoever asked will not wait for ever. The last checkpoint covers a host that leaves without one.
constexpr Duration departure_patience = 30s;

// Writing a large job's checkpoint to a busy file server takes minutes.
Duration margin_before(Duration time_limit) { return std::min<Duration>(time_limit / 3, 5min); }

}  // namespace

PlannedExits::PlannedExits(const AgentContext& context, ImageStore& store, Handlers handlers,
                           const std::function<void()>& on_change)
    : context_(context),
      store_(store),
      handlers_(std::move(handlers)),
      demands_(context, on_change),
      time_limit_(context.loop, [this] { demands_.ask_to_stop("its time limit is near"); }),
      grace_(context.loop, on_change),
      patience_(context.loop, on_change) {
  const ProtectSettings& settings = *context.settings.protect;
  if (settings.time_limit && !settings.folder.empty())
    time_limit_.start(*settings.time_limit - margin_before(*settings.time_limit));
}

void PlannedExits::advance(const protocol::Placement* placement, const Checkpointer* checkpointer) {
  const auto halted_at = checkpointer != nullptr ? checkpointer->halted_at() : std::nullopt;
  if (demands_.stop()) return stop(*demands_.stop(), halted_at);

  const NodeId self = context_.settings.self;
  const std::string* cause = demands_.departure_of(self);
  if (cause == nullptr) return;
  if (!std::exchange(is_leaving_, true)) {
    grace_.start(departure_grace);
    patience_.start(departure_patience);
  }
  const bool loses_no_work =
      checkpointer != nullptr &&
      (!placement->has_ranks(self) || (halted_at && demands_.next_to_leave(*placement) == self));
  if (grace_.running() || (!loses_no_work && patience_.running())) return;
  handlers_.leave(fmt::format("{} has left the job because {}", context_.describe(self), *cause));
}

void PlannedExits::stop(const std::string& cause, const std::optional<store::Version>& halted_at) {
  const std::string& folder = context_.settings.protect->folder;
  const std::string stopped = "the job stopped because " + cause;
  if (folder.empty()) return handlers_.stop_job(128 + SIGTERM, stopped);
  if (!stop_wait_)
    stop_wait_ =
        context_.waits.add_indirect(WaitKind::program, "a last checkpoint, in order to stop");
  if (!halted_at || std::exchange(awaited_, *halted_at) == *halted_at) return;

  const std::string saved =
      fmt::format("{}\nCheckpoint {} is in {}. Run the same command again to go on from there.",
                  stopped, halted_at->label, folder);
  store_.await(*halted_at, store::StorageLevel::disk, lifetime_,
               [=, this](const std::string& error) {
                 if (error.empty()) return handlers_.stop_job(saved_status, saved);
                 handlers_.stop_job(1, stopped + ", but it could not be saved: " + error);
               });
}

}  // namespace tocsin::agent
