#include "agent/protect/host_snapshot.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <ranges>

#include "agent/children/process_table.hpp"

namespace tocsin::agent {
namespace {

using board::CheckpointMessage;
using Kind = CheckpointMessage::Kind;

// A process may be unable to park until another runs, if MPI has called the program back.
constexpr Duration parking_max = 5s;
// What an image holds besides the process's private memory, such as its share of the rings.
constexpr std::uint64_t image_overhead = 4 << 20;

}  // namespace

HostSnapshot::HostSnapshot(const AgentContext& context, Attempt& attempt, ImageStore& store,
                           FileRollback& files, const CheckpointChannels& channels)
    : context_(context),
      attempt_(attempt),
      store_(store),
      files_(files),
      channels_(channels),
      parking_timeout_(context.loop, [this] { on_parking_timeout(); }) {
  for (const Process& process : attempt.local_processes().processes() | std::views::values) {
    parts_[process.id()].rank = *process.rank();
  }
}

void HostSnapshot::reserve(Handler done) {
  done_ = std::move(done);
  unfinished_ = parts_.size() + 1;
  for (auto& [id, part] : parts_) {
    const Process* process = attempt_.local_processes().find(id);
    const std::uint64_t size = process != nullptr ? private_memory(process->pid()) : 0;
    store_.reserve(
        size + image_overhead, lifetime_,
        [this, &buffer = part.buffer](ImageStore::Buffer reserved, const std::string& error) {
          if (!error.empty()) return count_down(Obstacle{false, error});
          buffer = std::move(reserved);
          count_down();
        });
  }
  count_down();
}

void HostSnapshot::save(std::uint64_t stamp, Duration patience, Handler done) {
  stamp_ = stamp;
  done_ = std::move(done);
  unfinished_ = parts_.size() + 1;  // The images, and the cut.
  // Otherwise one end of a new link could be saved with its memory, and the other without.
  attempt_.hold_new_links();
  for (auto& [id, part] : parts_) {
    part.stage = Stage::parking;
    channels_.send(id, {Kind::park, static_cast<std::uint64_t>(patience / 1ms)},
                   std::array{part.buffer.file.get()});
  }
  parking_timeout_.start(patience + parking_max);
  if (parts_.empty()) on_all_parked();
}

board::RegionsPlaced HostSnapshot::place(ProcessId process, const board::PlaceRegions& request) {
  RegionLayout& layout = layouts_[attempt_.placement().logical(process).node];
  board::RegionsPlaced placed;
  for (const board::RegionId& region : request.regions) {
    placed.places.push_back(layout.place(region, process));
  }
  return placed;
}

void HostSnapshot::on_report(ProcessId process, const CheckpointMessage& report) {
  Part& part = parts_.at(process);
  if (has_resumed_) {
    part.stage = Stage::running;
    return channels_.send(process, {Kind::resume});
  }
  part.stage = report.kind == Kind::saved ? Stage::saved : Stage::parked;
  if (report.kind == Kind::saved) {
    part.size = report.number;
    count_down();
  } else if (report.kind != Kind::parked) {
    count_down(Obstacle{report.kind == Kind::postponed,
                        fmt::format("rank {} {}", part.rank, report.text()), report.number});
  } else if (done_ && all_at(Stage::parked)) {
    on_all_parked();
  }
}

// Only now does nobody write to the shared regions, or to the files.
void HostSnapshot::on_all_parked() {
  parking_timeout_.stop();
  // Once the input has ended, the image holds what is left of it.
  const InputFeed* input = attempt_.local_processes().input_feed();
  const std::uint64_t position = input != nullptr && !input->has_ended() ? input->position() : 0;
  for (auto& [id, part] : parts_) {
    part.stage = Stage::saving;
    channels_.send(id, {Kind::save, part.rank == 0 ? position : 0});
  }
  files_.cut(stamp_, lifetime_, [this](const std::string& error) {
    count_down(error.empty() ? std::nullopt : std::optional(Obstacle{false, error}));
  });
}

void HostSnapshot::on_parking_timeout() {
  for (const Part& part : parts_ | std::views::values) {
    if (part.stage != Stage::parking) continue;
    return count_down(Obstacle{
        true, fmt::format("rank {} is stopped, or stays in a function that MPI has called back",
                          part.rank)});
  }
}

void HostSnapshot::resume() {
  has_resumed_ = true;
  parking_timeout_.stop();
  for (auto& [id, part] : parts_) {
    if (part.stage != Stage::parked && part.stage != Stage::saved) continue;
    part.stage = Stage::running;
    channels_.send(id, {Kind::resume});
  }
  attempt_.release_new_links();
}

void HostSnapshot::publish(const store::Version& version, Handler done) {
  files_.sync(lifetime_, [this, version, done = std::move(done)](const std::string& error) {
    if (!error.empty()) return done(Obstacle{false, error});
    for (Part& part : parts_ | std::views::values) {
      store_.publish(std::move(part.buffer), {version, part.rank}, part.size);
    }
    done({});
  });
}

// The first obstacle ends the step.
void HostSnapshot::count_down(const std::optional<Obstacle>& obstacle) {
  if (done_ && (obstacle || --unfinished_ == 0)) std::exchange(done_, nullptr)(obstacle);
}

bool HostSnapshot::all_at(Stage stage) const {
  return std::ranges::all_of(parts_ | std::views::values,
                             [&](const Part& part) { return part.stage == stage; });
}

bool HostSnapshot::awaits_reports() const { return !all_at(Stage::running); }

std::uint64_t HostSnapshot::bytes() const {
  std::uint64_t bytes = 0;
  for (const Part& part : parts_ | std::views::values) bytes += part.size;
  return bytes;
}

}  // namespace tocsin::agent
