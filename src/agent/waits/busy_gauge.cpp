#include "agent/waits/busy_gauge.hpp"

#include <algorithm>
#include <ranges>

namespace tocsin::agent {
namespace {

constexpr Duration sampling_interval = 2s;
constexpr std::size_t samples_kept = 6;

}  // namespace

BusyGauge::BusyGauge(EventLoop& loop, const LocalProcesses& processes)
    : processes_(processes), timer_(loop, [this] { sample(); }) {
  timer_.start(sampling_interval);
}

void BusyGauge::sample() {
  timer_.start(sampling_interval);
  Sample& now = samples_.emplace_back(Sample{Clock::now()});
  for (const Process& process : processes_.processes() | std::views::values) {
    if (process.stage() == ExitRecord::Stage::attached && !process.has_ended())
      now.waited[process.id()] = process.slot().waited;
  }
  if (now.waited.empty()) samples_.clear();
  if (samples_.size() > samples_kept) samples_.pop_front();
}

std::optional<std::uint8_t> BusyGauge::percent() const {
  if (samples_.size() < 2) return std::nullopt;
  const Sample& first = samples_.front();
  const Duration span = samples_.back().taken - first.taken;
  std::optional<std::uint8_t> most;
  for (const auto& [process, waited] : samples_.back().waited) {
    if (!first.waited.contains(process)) continue;
    const Duration busy = std::clamp(span - (waited - first.waited.at(process)), {}, span);
    most = std::max(most.value_or(0), static_cast<std::uint8_t>(100 * busy / span));
  }
  return most;
}

}  // namespace tocsin::agent
