#include "agent/protect/checkpointer.hpp"

#include <algorithm>
#include <ctime>
#include <ranges>

#include "agent/protect/stamps.hpp"

namespace tocsin::agent {
namespace {

constexpr Duration readiness_interval = 10ms;
// Each try pauses the whole job. So after an obstacle, tries become both rarer and more patient.
constexpr Duration retry_delay_min = 20ms;
constexpr Duration retry_delay_max = 2s;

Duration processor_time() {
  timespec time{};
  ::clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

}  // namespace

Checkpointer::Checkpointer(const AgentContext& context, Services services, std::uint32_t label,
                           ConfirmationHandler on_confirmed)
    : context_(context),
      services_(services),
      on_confirmed_(std::move(on_confirmed)),
      label_(label),
      timer_(context.loop, [this] { begin(); }) {
  for (std::size_t index = 0; index < context.settings.nodes.size(); ++index) {
    voters_.push_back({node_at(index), services.attempt.number(), voter_serial});
  }
  timer_.start(services.interval.get());
}

void Checkpointer::begin() {
  if (is_past_finalize() || services_.attempt.local_processes().is_terminated()) return;
  if (!is_ready()) return timer_.start(readiness_interval);
  snapshot_.emplace(context_, services_.attempt, services_.store, services_.files,
                    services_.channels);
  snapshot_->reserve(std::bind_front(&Checkpointer::on_reserved, this));
}

bool Checkpointer::is_ready() const {
  if (snapshot_ && snapshot_->awaits_reports()) return false;
  const auto& processes = services_.attempt.local_processes().processes();
  return processes.size() ==
             services_.attempt.placement().ranks_on(context_.settings.self).size() &&
         std::ranges::all_of(processes | std::views::values, [this](const Process& process) {
           return services_.channels.is_open(process.id());
         });
}

// A process that MPI_Finalize has let go may exit at any time. The last checkpoint then covers it.
bool Checkpointer::is_past_finalize() const {
  return services_.attempt.local_processes().is_released();
}

void Checkpointer::on_reserved(const std::optional<Obstacle>& obstacle) {
  if (obstacle) return note(*obstacle);
  vote(true);
}

void Checkpointer::on_decided(const protocol::Decided& decided) {
  if (decided.process.attempt != services_.attempt.number()) return;
  const bool lost_ranks = std::ranges::any_of(decided.decision.dead, [this](ProcessId voter) {
    return services_.attempt.placement().has_ranks(voter.node);
  });
  if (round_++ % 2 == 1) {
    pause_ = Clock::now() - parked_at_;
    snapshot_->resume();
    return decided.decision.flags != 0 && !lost_ranks ? on_all_saved() : postpone();
  }
  ++label_;
  parked_at_ = Clock::now();
  if (lost_ranks || is_past_finalize()) return vote(false);
  snapshot_->save(stamp_of(services_.attempt.number(), label_),
                  std::max(retry_delay_, retry_delay_min),
                  std::bind_front(&Checkpointer::on_saved, this));
}

void Checkpointer::on_saved(const std::optional<Obstacle>& obstacle) {
  if (obstacle && !is_past_finalize()) {
    note(*obstacle);
  } else {
    obstacles_.clear();
  }
  vote(!obstacle && !is_past_finalize());
}

void Checkpointer::on_all_saved() {
  retry_delay_ = {};
  processor_time_before_ = processor_time();
  const store::Version version{stamp_of(services_.attempt.number(), label_), label_,
                               context_.settings.rank_count};
  snapshot_->publish(version, [this, version](const std::optional<Obstacle>& obstacle) {
    if (obstacle) return note(*obstacle);
    services_.store.await(version, lifetime_,
                          std::bind_front(&Checkpointer::on_confirmed, this, version));
  });
}

void Checkpointer::on_confirmed(const store::Version& version, const std::string& error) {
  if (!error.empty()) return note({false, error});
  // The store's work takes cores from the ranks, each of which loses its share.
  const std::size_t ranks = services_.attempt.local_processes().processes().size();
  const Duration work = processor_time() - processor_time_before_;
  services_.interval.on_measured(pause_ + work / std::max<std::size_t>(ranks, 1));
  timer_.start(parked_at_ + pause_ + services_.interval.get());

  if (context_.first_live_node() == context_.settings.self) {
    context_.log.record({"checkpoint",
                         "every rank was parked and saved",
                         {{"version", version.label},
                          {"ranks", version.shard_count},
                          {"state", "saved"},
                          {"microseconds", pause_ / 1us},
                          {"node_bytes", static_cast<std::int64_t>(snapshot_->bytes())},
                          {"interval_ms", services_.interval.get() / 1ms}}});
  }
  on_confirmed_(version, parked_at_);
}

void Checkpointer::postpone() {
  retry_delay_ = std::clamp(2 * retry_delay_, retry_delay_min, retry_delay_max);
  timer_.start(retry_delay_);
}

void Checkpointer::note(const Obstacle& obstacle) {
  if (!obstacles_.add(obstacle, Clock::now())) return;
  services_.attempt.attribution().stop({1, "--protect cannot save this job: " + obstacle.text});
}

void Checkpointer::on_report(ProcessId process, const board::CheckpointMessage& report) {
  if (snapshot_) snapshot_->on_report(process, report);
}

void Checkpointer::on_place_regions(Process& process, const board::PlaceRegions& request) {
  if (snapshot_) process.send(snapshot_->place(process.id(), request));
}

void Checkpointer::vote(bool yes) {
  const Generation generation = services_.attempt.number();
  context_.node.agree({context_.settings.self, generation, voter_serial},
                      {.group = checkpoint_group(generation), .sequence = round_}, voters_,
                      {.flags = yes ? 1U : 0U});
}

}  // namespace tocsin::agent
