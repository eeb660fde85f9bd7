#include "agent/protect/host_snapshot.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <ranges>

#include "agent/children/process_table.hpp"
#include "agent/children/rank_priority.hpp"
#include "base/error.hpp"
#include "base/phase_event.hpp"

namespace tocsin::agent {
namespace {

using board::CheckpointMessage;
using Kind = CheckpointMessage::Kind;

// A process may be unable to park until another runs, if MPI has called the program back.
constexpr Duration parking_max = 5s;

constexpr Duration plan_interval = 50ms;
constexpr std::uint64_t unchecked_growth = 8 << 20;
constexpr std::uint32_t still_renewal_period = 8;  // In checkpoints.
// The second plan may move a still segment, which changes the sizes once more.
constexpr int save_count_max = 3;

std::optional<Obstacle> failure_of(const std::string& error) {
  return error.empty() ? std::nullopt : std::optional(Obstacle{false, error});
}

}  // namespace

HostSnapshot::HostSnapshot(const ProtectServices& services, std::uint32_t label)
    : services_(services),
      label_(label),
      parking_timeout_(services.context.loop, [this] { on_parking_timeout(); }) {
  for (const auto& [slot, process] : services.attempt.local_processes().processes()) {
    give_way_to_store(process, services.attempt.local_processes(), services.context.settings);
    parts_[process.id()].memory = ImageSizes::Memory::of(process.pid());
  }
}

void HostSnapshot::reserve(Handler done) {
  // A spare plans only to say how long a column it has room for, which takes a folder to heed.
  if (parts_.empty() && (has_parked_ || !has_checkpoint_folder(services_.context.settings)))
    return done(std::nullopt);
  if (!has_parked_) services_.attempt.checkpoint_server().begin_tentative_reservations();
  planned_for_ = {.carried_bytes = services_.files.carried_bytes(),
                  .others_bytes_max = services_.sizes.of_fullest_host(),
                  .column_max = services_.sizes.column_max()};
  const Roster world{services_.context.settings.rank_count};
  std::uint64_t unmeasured = 0;
  for (auto& [id, part] : parts_) {
    const std::optional<std::uint32_t> rank = placement().rank_of(id);
    unmeasured += predict(id, part).unmeasured;
    const ImageBuffers::Forecast forecast{
        .size = predict(id, part).stored,
        .last = services_.sizes.last(placement().logical(id)),
        .still_shard = rank ? std::optional(world.still_shard_of(*rank)) : std::nullopt,
        .may_renew_still = label_ % still_renewal_period == 0,
        .must_renew_still = is_cramped_ || (part.buffers && part.buffers->has_made_still())};
    part.buffers.emplace(services_.store, forecast, planned_for_.shards);
  }
  const store::PlanShards request{
      .next = planned_for_,
      .has_guessed_sizes = sizes_ == Sizes::to_be_measured ||
                           (sizes_ == Sizes::predicted && unmeasured > predicted_bytes() / 16),
      .can_wait = !has_parked_ && !services_.demands.halts(placement())};
  services_.store.plan(request, lifetime_,
                       [this, done = std::move(done)](const store::Response& response) {
                         follow_plan(response, done);
                       });
}

void HostSnapshot::follow_plan(const store::Response& response, const Handler& done) {
  plan_ = response.plan;
  if (response.hindrance == store::Hindrance::flush) {
    plan_again_ = [this, done] { reserve(done); };
    return plan_timer_.start(plan_interval);
  }
  if (response.hindrance == store::Hindrance::guessed_sizes) {
    sizes_ = Sizes::to_be_measured;
    return has_parked_ ? measure(done) : done(std::nullopt);
  }
  // The step awaits every answer, even after a refusal, or a late one would count in the next step.
  const auto refusal = std::make_shared<std::optional<Obstacle>>();
  const auto on_answer = [this, refusal](const std::string& error, bool is_for_folder) {
    const auto lack = is_for_folder ? Obstacle::Lack::folder : Obstacle::Lack::memory;
    if (!error.empty()) *refusal = {.text = error, .lack = lack};
    count_down();
  };
  begin_step(1, [this, refusal, done](const auto& obstacle) {
    // A new still segment may need less memory than the old, but needs more of the folder.
    const bool lacks_memory = *refusal && (*refusal)->lack == Obstacle::Lack::memory;
    if (!obstacle && *refusal &&
        ((lacks_memory && !std::exchange(is_cramped_, true)) || leave_out_new_workers()))
      return reserve(done);
    done(obstacle ? obstacle : *refusal);
  });
  for (Part& part : parts_ | std::views::values) {
    if (!response.failure_text.empty()) break;
    ++unfinished_;
    part.buffers->reserve(plan_.places, [on_answer, &part](const std::string& error) {
      on_answer(error, part.buffers->is_for_folder());
    });
  }
  on_answer(response.failure_text, response.is_for_folder);
}

// Only a rank can tell how well its memory packs, and only while it is parked.
void HostSnapshot::measure(const Handler& done) {
  sizes_ = Sizes::measured;
  parking_timeout_.stop();
  begin_step(1, [this, done](const auto& obstacle) { obstacle ? done(obstacle) : reserve(done); });
  for (auto& [id, part] : parts_) {
    // Its last image tells more, since it could not measure its workers.
    if (part.memory.of_workers > 0 && services_.sizes.last(placement().logical(id)).memory > 0)
      continue;
    ++unfinished_;
    part.stage = Stage::parking;
    services_.channels.send(id, {Kind::measure});
  }
  count_down();
}

// To refuse the first checkpoint ends the job, though its workers may be about to exit. So they
// count only for where it goes.
bool HostSnapshot::leave_out_new_workers() {
  const std::uint64_t with_them = predicted_bytes();
  counts_new_workers_ = false;
  return predicted_bytes() < with_them;
}

HostLoad HostSnapshot::predict(ProcessId id, const Part& part) const {
  return services_.sizes.predict(placement().logical(id), part.memory, counts_new_workers_);
}

// The processes have run since their buffers were reserved. An image that outgrows its room makes
// the pause longer.
void HostSnapshot::reserve_again_if_grown(Handler done) {
  has_parked_ = true;
  const bool has_room =
      parts_.empty() || services_.attempt.checkpoint_server().confirm_reservations();
  const std::uint64_t reserved = predicted_bytes();
  for (auto& [id, part] : parts_) {
    const Process* process = services_.attempt.local_processes().find(id);
    if (process == nullptr) continue;
    part.memory.own = private_memory(process->pid());
    // The pause of a rank without workers is spared the search for them.
    if (part.memory.of_workers > 0) part.memory.of_workers = private_memory_below(process->pid());
  }
  // What the other hosts save, and have room for, was known only as of the last checkpoint.
  const auto [less, more] = std::minmax({std::max(services_.sizes.of_fullest_host(), reserved),
                                         std::max(planned_for_.others_bytes_max, reserved)});
  const std::uint64_t column_max = services_.sizes.column_max();
  const bool may_overflow_less = plan_.in_folder > 0 && column_max > planned_for_.column_max;
  if (has_room && predicted_bytes() <= reserved + reserved / 64 + unchecked_growth &&
      more <= 2 * less + unchecked_growth && plan_.column <= column_max && !may_overflow_less &&
      sizes_ != Sizes::to_be_measured) {
    return done(std::nullopt);
  }
  reserve(std::move(done));
}

void HostSnapshot::park(Duration patience, Handler done) {
  begin_step(parts_.size() + 1, [this, done = std::move(done)](const auto& obstacle) {
    obstacle ? done(obstacle) : reserve_again_if_grown(done);
  });
  // Otherwise one end of a new link could be saved with its memory, and the other without.
  services_.attempt.hold_new_links();
  for (auto& [id, part] : parts_) {
    part.stage = Stage::parking;
    services_.channels.send(id, {Kind::park, static_cast<std::uint64_t>(patience / 1ms)});
  }
  parking_timeout_.start(patience + parking_max);
  count_down();
}

void HostSnapshot::on_place_regions(ProcessId process, const board::PlaceRegions& request) {
  if (!parts_.contains(process)) return;
  parts_.at(process).unplaced = request;
  const auto has_asked = [](const Part& part) { return part.unplaced.has_value(); };
  if (has_placed_regions_ || std::ranges::all_of(parts_ | std::views::values, has_asked))
    place_regions();
}

void HostSnapshot::place_regions() {
  if (!std::exchange(has_placed_regions_, true)) {
    for (const auto& [id, part] : parts_) {
      if (!part.unplaced) continue;
      const ProcessId logical = placement().logical(id);
      for (const board::RegionId& region : part.unplaced->regions)
        layouts_[logical.node].add(region, logical);
    }
  }
  for (auto& [id, part] : parts_) {
    const std::optional<board::PlaceRegions> request = std::exchange(part.unplaced, {});
    Process* process = request ? services_.attempt.local_processes().find(id) : nullptr;
    if (process == nullptr) continue;
    const ProcessId logical = placement().logical(id);
    board::RegionsPlaced placed;
    for (const board::RegionId& region : request->regions)
      placed.places.push_back(layouts_[logical.node].place(region, logical));
    process->send(placed);
  }
}

std::optional<Obstacle> HostSnapshot::on_report(ProcessId process,
                                                const CheckpointMessage& report) {
  Part& part = parts_.at(process);
  const bool has_outgrown = report.kind == Kind::postponed && report.tally.end > 0;
  std::optional<Obstacle> obstacle;
  if (report.kind != Kind::parked && report.kind != Kind::saved &&
      !(has_outgrown && will_save_again())) {
    obstacle = {report.kind == Kind::postponed,
                fmt::format("{} {}", name_process(process, placement()), report.text()),
                report.number, report.subject};
  }
  const ImageTally tally = report.kind == Kind::saved ? report.tally : report.tally.if_discarded();
  if (tally.end > 0 && report.kind == Kind::parked) {
    services_.sizes.record(placement().logical(process),
                           {.memory = part.memory.own, .tally = tally, .lacks_workers = true});
  } else if (tally.end > 0) {
    part.saved = part.buffers->record_of(tally, part.memory.total());
    services_.sizes.record(placement().logical(process), part.saved);
  }
  if (has_resumed_) {
    part.stage = Stage::running;
    services_.channels.send(process, {Kind::resume});
    return obstacle;
  }
  part.stage = report.kind == Kind::saved ? Stage::saved : Stage::parked;
  if (report.kind == Kind::saved) borrow(part);
  count_down(obstacle);
  return obstacle;
}

bool HostSnapshot::will_save_again() { return must_save_again_ = save_count_ < save_count_max; }

void HostSnapshot::borrow(Part& part) {
  const std::size_t count =
      part.buffers->borrow(part.saved.tally, [this](bool may_retry, const std::string& error) {
        const bool is_obstacle = !error.empty() && !(may_retry && will_save_again());
        count_down(is_obstacle ? std::optional(Obstacle{may_retry, error}) : std::nullopt);
      });
  must_stay_parked_ |= count > 0;
  unfinished_ += count;
}

// Only now does nobody write to the shared regions, or to the files.
void HostSnapshot::save(snapshot::files::Cut cut, Handler done) {
  // The images and the cut are made side by side. The first obstacle ends the step.
  const Handler finish = [done = std::make_shared<Handler>(std::move(done)),
                          left = std::make_shared<int>(2)](const auto& obstacle) {
    if (*done && (obstacle || --*left == 0)) std::exchange(*done, nullptr)(obstacle);
  };
  parking_timeout_.stop();
  // Once the input has ended, the image holds what is left of it.
  InputFeed* input = services_.attempt.local_processes().input_feed();
  if (input != nullptr) {
    input->check_bait();
    input->record_given();
  }
  input_position_ = input != nullptr && !input->has_ended() ? input->position() : 0;
  stamp_ = cut.version;
  write_images(finish);
  services_.attempt.local_processes().stamp_output(cut.version);
  flush_output();
  if (!parts_.empty() && !done_) return;  // An order could not be sent.
  for (const ProcessId id : parts_ | std::views::keys) {
    if (const Process* process = services_.attempt.local_processes().find(id))
      cut.families.push_back({process->pid(), placement().logical(id).node});
  }
  cut.printed_to = services_.context.settings.protect->printed_to;
  carried_.cut(cut, predicted_bytes() - services_.files.carried_bytes(),
               [this, finish](const snapshot::files::Answer& answer) {
                 notes_ = {.job = services_.context.settings.job,
                           .host = services_.context.settings.self,
                           .manifest = answer.manifest,
                           .held_paths = answer.held_paths};
                 shared_nameless_file_ = answer.shared_nameless_file;
                 finish(failure_of(answer.error));
               });
}

void HostSnapshot::write_images(const Handler& done) {
  ++save_count_;
  must_save_again_ = must_stay_parked_ = false;
  begin_step(parts_.size() + 1, [this, done](const auto& obstacle) {
    obstacle || !must_save_again_ ? done(obstacle) : discard_images(done);
  });
  for (auto& [id, part] : parts_) {
    CheckpointMessage order{Kind::save, placement().rank_of(id) == 0 ? input_position_ : 0};
    if (const Process* process = services_.attempt.local_processes().find(id))
      process->output.save_unfinished_lines(order.characters);
    const std::vector<int> files = part.buffers->prepare_order(stamp_, order);
    if (!counts_new_workers_) order.rooms[0].size_max = UINT64_MAX;
    const bool is_sent = services_.channels.send(id, order, files);
    part.buffers->close_keeper_sockets();
    if (!is_sent) {
      return count_down(
          Obstacle{true, "this user has too many descriptors in flight; raise `ulimit -Hn`"});
    }
    part.stage = Stage::saving;
  }
  count_down();
}

// The processes have stayed parked, so the sizes that they have just reported are exact.
void HostSnapshot::discard_images(const Handler& done) {
  services_.context.log.record(phase_event("outgrown"));
  sizes_ = Sizes::measured;
  const Handler write = [this, done](const auto& obstacle) {
    obstacle ? done(obstacle) : write_images(done);
  };
  begin_step(parts_.size() + 1,
             [this, write](const auto& obstacle) { obstacle ? write(obstacle) : reserve(write); });
  for (auto& [id, part] : parts_) {
    part.saved.tally = part.saved.tally.if_discarded();
    services_.sizes.record(placement().logical(id), part.saved);
    part.stage = Stage::parking;
    services_.channels.send(id, {Kind::discard});
  }
  count_down();
}

void HostSnapshot::on_parking_timeout() {
  for (const auto& [id, part] : parts_) {
    if (part.stage != Stage::parking || part.unplaced) continue;
    return count_down(
        Obstacle{true, name_process(id, placement()) +
                           " is stopped, or stays in a function that MPI called back"});
  }
}

void HostSnapshot::withhold_unfinished_lines(bool withholds) {
  for (const auto& [slot, process] : services_.attempt.local_processes().processes())
    process.output.withhold_unfinished_lines(withholds);
}

void HostSnapshot::resume() {
  withhold_unfinished_lines(false);
  has_resumed_ = true;
  place_regions();
  parking_timeout_.stop();
  for (auto& [id, part] : parts_) {
    if (part.stage != Stage::parked && part.stage != Stage::saved) continue;
    part.stage = Stage::running;
    services_.channels.send(id, {Kind::resume});
  }
  services_.attempt.release_new_links();
  services_.attempt.early_exits().hold(false);
}

void HostSnapshot::publish(const store::Version& version, const Roster& roster, Handler done) {
  begin_step(1, std::move(done));
  if (placement().block_of_rank(0)->host == services_.context.settings.self) {
    Roster dated = roster;
    dated.saved_ns = wall_clock_ns();
    publish_bytes({version, roster.own_shard()}, wire::encode(dated));
  }
  if (CodeKeeper& keeper = services_.attempt.local_processes().program().keeper(); keeper.is_on()) {
    std::vector<Descriptor> images;
    for (const Part& part : parts_ | std::views::values)
      images.emplace_back(::fcntl(part.buffers->image_file(), F_DUPFD_CLOEXEC, 0));
    ++unfinished_;
    keeper.keep_code_of(std::move(images), lifetime_.guard([this] { count_down(); }));
  }
  services_.files.complete_cut(lifetime_, [=, this](const snapshot::files::Answer& answer) {
    if (!answer.error.empty()) return count_down_or_fail(answer.error);
    publish_notes(version, roster, answer);
    after_flush_ = [=, this] { publish_images(version, roster); };
    if (!output_wait_) after_flush_();
  });
}

// A restored program does not print its earlier lines again, so they must not depend on this host.
// One that is about to go would take them along, so it holds the checkpoint back.
void HostSnapshot::flush_output() {
  if (!output_wait_) {
    output_wait_ = services_.context.waits.add(
        WaitKind::program, "the reader of the job's output, before it can confirm a checkpoint");
  }
  std::function<void()> on_unsent;
  if (services_.demands.may_withhold_checkpoint()) {
    on_unsent = lifetime_.guard([this] {
      services_.demands.tell_of_unsent_output();
      flush_again_.start(100ms);
    });
  }
  const auto on_sent = [this] {
    output_wait_.reset();
    if (after_flush_) after_flush_();
  };
  services_.attempt.flush_output(lifetime_.guard(on_sent), on_unsent);
}

void HostSnapshot::publish_images(const store::Version& version, const Roster& roster) {
  for (auto& [id, part] : parts_) {
    unfinished_ += part.buffers->publish(part.saved, {version, roster.shard_of(id, placement())},
                                         std::bind_front(&HostSnapshot::count_down_or_fail, this));
    const std::optional<std::uint32_t> rank = placement().rank_of(id);
    if (roster.has_still_shards && rank && part.saved.tally.still == 0)
      publish_bytes({version, roster.still_shard_of(*rank)}, Bytes(1));
  }
  count_down();
}

void HostSnapshot::publish_notes(const store::Version& version, const Roster& roster,
                                 const snapshot::files::Answer& answer) {
  const std::vector<snapshot::files::NodeRecord>& records = answer.records;
  NodeNotes notes = notes_;
  notes.states = answer.outputs;
  for (const protocol::Placement::Block& block : placement().blocks_on(notes_.host)) {
    const auto record = std::ranges::find(records, block.node, &snapshot::files::NodeRecord::node);
    TOCSIN_ASSERT(record != records.end());
    notes.record = *record;
    publish_bytes({version, roster.notes_shard_of(block.node)}, wire::encode(notes));
    const store::ShardKey carried{version, roster.carried_shard_of(block.node)};
    if (carried_.has(block.node)) {
      ++unfinished_;
      carried_.publish(block.node, carried,
                       std::bind_front(&HostSnapshot::count_down_or_fail, this));
    } else {
      publish_bytes(carried, Bytes(1));
    }
  }
}

void HostSnapshot::publish_bytes(const store::ShardKey& key, Bytes bytes) {
  ++unfinished_;
  const std::uint64_t size = bytes.size();
  services_.store.reserve(
      {.size = size, .is_list = true}, lifetime_,
      [this, key, bytes = std::move(bytes)](ImageStore::Buffer buffer, const std::string& error) {
        if (!error.empty()) return count_down_or_fail(error);
        if (::pwrite(buffer.file.get(), bytes.data(), bytes.size(), 0) != std::ssize(bytes))
          return count_down_or_fail("there is no room for the lists of its processes and files");
        services_.store.publish(std::move(buffer), key, bytes.size(), lifetime_,
                                std::bind_front(&HostSnapshot::count_down_or_fail, this));
      });
}

void HostSnapshot::begin_step(std::size_t unfinished, Handler done) {
  unfinished_ = unfinished;
  done_ = std::move(done);
}

// The first obstacle ends the step.
void HostSnapshot::count_down(const std::optional<Obstacle>& obstacle) {
  if (done_ && (obstacle || --unfinished_ == 0)) std::exchange(done_, nullptr)(obstacle);
}

void HostSnapshot::count_down_or_fail(const std::string& error) { count_down(failure_of(error)); }

bool HostSnapshot::all_at(Stage stage) const {
  return std::ranges::all_of(parts_ | std::views::values,
                             [&](const Part& part) { return part.stage == stage; });
}

bool HostSnapshot::awaits_reports() const { return !all_at(Stage::running); }

std::vector<ProcessId> HostSnapshot::spawned() const {
  std::vector<ProcessId> spawned;
  for (const ProcessId id : parts_ | std::views::keys) {
    if (!placement().rank_of(id)) spawned.push_back(placement().logical(id));
  }
  return spawned;
}

bool HostSnapshot::is_complete() const {
  return services_.attempt.local_processes().processes().size() == parts_.size() &&
         services_.attempt.spawner().request_count() == spawn_request_count_;
}

ImageTally HostSnapshot::tally() const {
  ImageTally sums;
  for (const Part& part : parts_ | std::views::values) {
    sums.end += part.saved.tally.end;
    sums.still += part.saved.tally.still;
    sums.memory += part.saved.tally.memory;
  }
  return sums;
}

HostLoad HostSnapshot::predicted_load() const {
  HostLoad load{.stored = services_.files.carried_bytes()};
  for (const auto& [id, part] : parts_) {
    const HostLoad more = predict(id, part);
    load.memory += more.memory;
    load.stored += more.stored;
    load.unmeasured += sizes_ == Sizes::to_be_measured ? more.unmeasured : 0;
  }
  // A limit that is far off is of no interest, and would have to be told again at each change.
  const std::uint64_t fullest = services_.sizes.of_fullest_host();
  if (fullest == 0 || plan_.column_max / 4 < std::max(fullest, load.stored))
    load.column_max = plan_.column_max;
  return load;
}

}  // namespace tocsin::agent
