#include "agent/protect/host_restore.hpp"

#include <fmt/format.h>
#include <sys/mman.h>

#include <algorithm>
#include <array>
#include <ranges>

#include "agent/protect/node_notes.hpp"
#include "agent/protect/stamps.hpp"
#include "base/error.hpp"

namespace tocsin::agent {
namespace {

using board::CheckpointMessage;
using Kind = CheckpointMessage::Kind;

constexpr Duration resend_interval = 10ms;

}  // namespace

void HostRestore::prepare(Handler done) {
  if (!placement().has_ranks(services_.context.settings.self)) return done({});
  done_ = [this, done = std::move(done)](const PhaseResult& result) {
    result.kind == PhaseResult::Kind::ok ? start_verifying(done) : done(result);
  };
  const Roster world{services_.context.settings.rank_count};
  fetch_checked(services_.store, {version_, world.own_shard()}, lifetime_,
                [this](ByteView bytes, const std::string& error) {
                  if (!error.empty()) return give_up_version(error);
                  const std::optional<Roster> roster = wire::decode<Roster>(bytes);
                  if (roster && roster->format == Roster::current_format) return start(*roster);
                  give_up_version("the checkpoint's list of processes is from another build");
                });
}

void HostRestore::start(const Roster& roster) {
  services_.first_nodes_per_mpiexec = std::max(roster.nodes_per_mpiexec, 1U);
  const auto began_ns = static_cast<std::int64_t>(run_ - stamps_per_generation);
  if (is_resuming() && began_ns > roster.saved_ns) stored_ns_ = began_ns - roster.saved_ns;
  LocalProcesses& processes = services_.attempt.local_processes();
  processes.spawn_after(roster.last_spawned);
  processes.start_restorers(roster.spawned);
  // Each process is to be held, and to have its image. The notes count as one more.
  unfinished_ = 2 * processes.processes().size() + 1;
  for (const Process& process : processes.processes() | std::views::values) {
    Part& part = parts_[process.id()];
    part.shard_number = roster.shard_of(process.id(), placement());
    if (roster.has_still_shards && process.rank())
      part.still_number = roster.still_shard_of(*process.rank());
    fetch_image(process.id(), [this] { count_down(); });
  }
  fetch_notes_of(roster);
}

void HostRestore::fetch_notes_of(const Roster& roster) {
  std::vector<std::uint32_t> shards =
      Roster::notes_shards_on(services_.context.settings.self, placement(), roster.shard_count());
  const auto on_expected = [this, roster](const snapshot::files::Answer& answer) {
    if (!answer.error.empty()) return give_up_version(answer.error);
    may_lack_files_ = answer.has_other_disks && !is_resuming();
    carried_.fetch(answer.carried, version_, roster, [this](const std::string& error) {
      error.empty() ? count_down() : give_up_version(error);
    });
  };
  fetch_notes(services_.store, version_, std::move(shards), lifetime_,
              [=, this](const std::vector<NodeNotes>& notes, const std::string& error) {
                if (!error.empty()) return give_up_version(error);
                services_.files.expect(notes, lifetime_, on_expected);
              });
}

void HostRestore::fetch_image(ProcessId process, std::function<void()> next) {
  Part& part = parts_.at(process);
  const auto missing = std::make_shared<int>(part.still_number ? 2 : 1);
  const auto on_fetched = [&part, missing, next = std::move(next)] {
    if (--*missing > 0) return;
    if (part.still.size == 1) part.still = {};
    part.tally = {part.image.size, part.still.size};
    next();
  };
  fetch_shard(part, part.shard_number, part.image, on_fetched);
  if (part.still_number) fetch_shard(part, *part.still_number, part.still, on_fetched);
}

void HostRestore::fetch_shard(Part& part, std::uint32_t number, ImageStore::Shard& shard,
                              std::function<void()> next) {
  services_.store.fetch(
      {version_, number}, part.was_damaged, lifetime_,
      [this, &shard, next = std::move(next)](ImageStore::Shard fetched, const std::string& error) {
        if (!error.empty() && !fetched.is_in_folder) return give_up_version(error);
        if (!error.empty() && is_resuming()) return give_up_version(error + advice_to_rewind());
        if (!error.empty() && fetched.is_lost)
          return fail({PhaseResult::Kind::fatal, error + advice_to_rewind()});
        // This job has written it, so some host has the folder, though this one
        // may lack the mount.
        if (!error.empty()) return fail({PhaseResult::Kind::unfit_for_files, error});
        shard = std::move(fetched);
        next();
      });
}

bool HostRestore::is_resuming() const { return version_.job != services_.context.settings.job; }

std::string HostRestore::advice_to_rewind() const {
  return fmt::format(
      "\nIf no backup has that file, `tocsin rewind {}` goes back to an older checkpoint.",
      services_.context.settings.protect->folder);
}

void HostRestore::on_held() { count_down(); }

// No restorer loads before this host has all its images. The store sets memory aside for all the
// ranks, and would count what some had taken already against the room for the last images.
//
// A restorer's execve stops for the tracer, which serves nobody while it undoes files. So this step
// waits for the report that follows the execve.
void HostRestore::start_verifying(Handler done) {
  done_ = std::move(done);
  unfinished_ = 1;
  for (const ProcessId process : parts_ | std::views::keys) {
    // An order that cannot be sent only leaves the check to the restore.
    if (send_with_files(process, {Kind::verify})) ++unfinished_;
  }
  count_down();
}

void HostRestore::inspect(Handler done) { send_images(Kind::inspect, std::move(done)); }

void HostRestore::restore(Handler done) { send_images(Kind::restore, std::move(done)); }

void HostRestore::send_images(Kind order, Handler done) {
  order_ = order;
  done_ = std::move(done);
  services_.files.check_inputs(
      {.is_before_undo = order == Kind::inspect}, lifetime_,
      [this](const snapshot::files::Answer& answer) {
        if (!answer.error.empty()) {
          return fail({answer.is_host_unfit ? PhaseResult::Kind::unfit : PhaseResult::Kind::fatal,
                       fmt::format("the ranks on {} cannot be restored: {}",
                                   services_.context.describe(services_.context.settings.self),
                                   answer.error)});
        }
        step_wait_ = services_.context.waits.add_indirect(
            WaitKind::disk, "its ranks to be restored, and to open and lock their files");
        unfinished_ = parts_.size() + 1;
        for (const ProcessId process : parts_ | std::views::keys) send_image(process);
        count_down();
      });
}

void HostRestore::send_image(ProcessId process) {
  const NodeId node = placement().logical(process).node;
  const AgentSettings& settings = services_.context.settings;
  const NodeId first_here = node_at(machine_of(settings.self) * settings.nodes_per_mpiexec);
  const bool has_moved =
      !settings.history.empty() || first_machine_of(node) != first_machine_of(first_here);
  const bool is_parted = std::ranges::any_of(placement().blocks(), [&](const auto& block) {
    return first_machine_of(block.node) == first_machine_of(node) &&
           machine_of(block.host) != machine_of(settings.self);
  });
  if (send_with_files(process, {.kind = order_,
                                .number = stored_ns_,
                                .has_moved = has_moved,
                                .is_parted = is_parted,
                                .replaced_outputs = settings.protect->replaced_outputs}))
    return;
  unsent_.push_back(process);
  resend_timer_.start(resend_interval);
  if (resend_wait_) return;
  resend_wait_ = services_.context.waits.add(
      WaitKind::program, "this user's other processes to take the descriptors that are in flight");
}

bool HostRestore::send_with_files(ProcessId process, CheckpointMessage order) {
  Descriptor& regions = regions_[placement().logical(process).node];
  if (!regions) {
    regions.reset(checked(::memfd_create("tocsin-regions", MFD_CLOEXEC), "make shared memory"));
  }
  Part& part = parts_.at(process);
  order.image = {part.image.size, part.image.checksum};
  order.still = {part.still.size, part.still.checksum};
  const std::array files{part.image.file.get(), regions.get(), part.still.file.get()};
  if (!services_.channels.send(process, order, std::span(files).first(part.still.file ? 3 : 2)))
    return false;
  if (order.kind == Kind::restore) {
    part.image = {};
    part.still = {};
  }
  return true;
}

void HostRestore::share_file(ProcessId process, const std::string& key, Descriptor offered) {
  // Without a descriptor, the answer has the process offer its own again.
  const auto answer = [this, process](int shared) {
    if (shared < 0 || !services_.channels.send(process, {Kind::share_file}, std::array{shared}))
      services_.channels.send(process, {Kind::share_file});
  };
  if (!offered) return answer(-1);
  const std::size_t first_machine = first_machine_of(placement().logical(process).node);
  services_.attempt.local_processes().program().share_description(
      {services_.attempt.number(), fmt::format("{} {}", first_machine, key)}, std::move(offered),
      lifetime_.guard(answer));
}

std::size_t HostRestore::machine_of(NodeId host) const {
  const AgentSettings& settings = services_.context.settings;
  // The nodes of one mpiexec that has joined need not have consecutive seats.
  if (index_of(host) >= settings.founder_count()) return index_of(host);
  return index_of(host) / settings.nodes_per_mpiexec;
}

std::size_t HostRestore::first_machine_of(NodeId node) const {
  return index_of(node) / services_.first_nodes_per_mpiexec;
}

void HostRestore::resend_images() {
  for (const ProcessId process : std::exchange(unsent_, {})) send_image(process);
  if (unsent_.empty()) resend_wait_.reset();
}

void HostRestore::on_report(ProcessId process, const CheckpointMessage& report, Descriptor file) {
  if (report.kind == Kind::started) {
    on_started(process, static_cast<pid_t>(report.number));
  } else if (report.kind == Kind::inspected || report.kind == Kind::verifying) {
    count_down();
  } else if (report.kind == Kind::offer_file) {
    share_file(process, std::string(report.text()), std::move(file));
  } else if (report.kind == Kind::shared) {
    services_.attempt.local_processes().keep_node_name(process, report.text());
    if (++shared_count_ == parts_.size()) send_to_all(Kind::renew);
  } else if (report.kind == Kind::restored) {
    if (placement().rank_of(process) == 0) rewind_input(report.number);
    if (const Process* restored = services_.attempt.local_processes().find(process)) {
      restored->output.restore_unfinished_lines(report.characters);
    }
    count_down();
  } else if (report.kind == Kind::damaged && !std::exchange(parts_.at(process).was_damaged, true)) {
    fetch_image(process, [this, process] { send_image(process); });
  } else {
    using enum PhaseResult::Kind;
    fail({report.kind != Kind::refused ? unfit
          : may_lack_files_            ? unfit_for_files
                                       : fatal,
          fmt::format("{} cannot be restored: {}", name_process(process, placement()),
                      report.text())});
  }
}

void HostRestore::on_started(ProcessId id, pid_t pid) {
  Process* process = services_.attempt.local_processes().find(id);
  if (process == nullptr || pid == process->pid()) return;
  process->on_program_found(pid);
  // The first `start` event has named what is to become the wrapper.
  LogEvent event{"start", "restored", {{"pid", pid}}};
  describe(id, process->rank(), event);
  services_.context.log.record(std::move(event));
}

void HostRestore::rewind_input(std::uint64_t position) {
  if (services_.attempt.local_processes().seek_input(position)) return;
  fail({PhaseResult::Kind::unfit,
        "rank 0 cannot be restored: it was reading standard input, which this host was not given"});
}

// The next checkpoint is planned by these images, and not by any later ones that were abandoned.
void HostRestore::resume() {
  for (const auto& [id, part] : parts_) {
    if (const Process* process = services_.attempt.local_processes().find(id)) {
      services_.sizes.record(
          placement().logical(id),
          {.memory = ImageSizes::Memory::of(process->pid()).total(), .tally = part.tally});
    }
  }
  send_to_all(Kind::resume);
}

void HostRestore::send_to_all(Kind order) const {
  for (const ProcessId process : parts_ | std::views::keys)
    services_.channels.send(process, {order});
}

HostRestore::Handler HostRestore::end_step() {
  step_wait_.reset();
  return std::exchange(done_, nullptr);
}

void HostRestore::count_down() {
  if (done_ && --unfinished_ == 0) end_step()({});
}

void HostRestore::give_up_version(const std::string& reason) {
  if (end_step()) on_unavailable_(reason);
}

void HostRestore::fail(PhaseResult result) {
  if (done_) end_step()(std::move(result));
}

}  // namespace tocsin::agent
