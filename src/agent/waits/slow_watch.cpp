#include "agent/waits/slow_watch.hpp"

#include <fmt/format.h>

namespace tocsin::agent {
namespace {

constexpr int checks_to_say = 3;  // Fewer may be one rank's writing of a large file.
constexpr int reported_percent_max = 85;

}  // namespace

void SlowWatch::check() {
  timer_.start(interval);
  const Instant oldest = Clock::now() - interval - 1s;
  std::erase_if(reports_, [oldest](const auto& each) { return each.second.second < oldest; });
  const std::optional<std::uint8_t> own = job_.attempt().busy_gauge().percent();
  if (!own) return;
  const NodeId self = context_.settings.self;
  BusyPercents hosts{{self, *own}};
  for (const NodeId node : context_.node.neighbors()) {
    if (!job_.attempt().placement().has_ranks(node)) continue;
    if (*own <= reported_percent_max)
      context_.node.send(node, wire::encode(AgentMessage{BusyReport{*own}}));
    hosts[node] = reports_.contains(node) ? reports_[node].first : *own;
  }
  const std::optional<SlowHost> slow = find_slow_host(hosts);
  slow_checks_ = slow && slow->busy_percent == *own ? slow_checks_ + 1 : 0;
  const int waited_percent = slow && slow_checks_ > 0 ? *own - slow->others_busy_percent : 0;
  accounts_->on_slowness(waited_percent / 100.0, interval);
  if (!slow || slow_checks_ < checks_to_say || std::exchange(has_said_, true)) return;
  context_.print(
      fmt::format("{} holds up the job: it is busy for {}% of the time, and other nodes for {}%\n"
                  "It is slow, or has more work. `tocsin drain {}` moves its ranks away.",
                  context_.describe(self), *own, slow->others_busy_percent, index_of(self)));
}

}  // namespace tocsin::agent
