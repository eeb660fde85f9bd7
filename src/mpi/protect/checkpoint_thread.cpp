#include "mpi/protect/checkpoint_thread.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <pthread.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdlib>
#include <thread>
#include <vector>

#include "base/error.hpp"
#include "base/library_descriptor.hpp"
#include "board/checkpoint_channel.hpp"
#include "board/process_life.hpp"
#include "board/real_pid.hpp"
#include "messaging/engine/library_thread.hpp"
#include "messaging/engine/resender.hpp"
#include "messaging/engine/safe_point.hpp"
#include "mpi/environment/abort.hpp"
#include "mpi/environment/lifetime.hpp"
#include "mpi/environment/process.hpp"
#include "mpi/files/file.hpp"
#include "mpi/protect/descriptor_reserve.hpp"
#include "snapshot/family/rank.hpp"
#include "snapshot/family/relative.hpp"
#include "snapshot/image/covered_writes.hpp"
#include "snapshot/image/direct_calls.hpp"
#include "snapshot/image/image.hpp"
#include "snapshot/image/obstacle.hpp"
#include "snapshot/image/open_shard.hpp"
#include "snapshot/image/raw.hpp"
#include "snapshot/image/start.hpp"
#include "snapshot/image/write_hooks.hpp"
#include "transport/shared_memory/shared_region.hpp"

namespace tocsin::mpi {
namespace {

using board::CheckpointMessage;
using messaging::Resender;
using messaging::SafePoint;
using transport::SharedRegion;
namespace family = snapshot::family;
using Kind = CheckpointMessage::Kind;

constexpr int resend_interval_ms = 5;

[[gnu::constructor]] void on_library_loaded() {
  if (std::getenv(protect_variable) == nullptr) return;
  image::note_start();
  if (image::can_be_saved) image::hook_writes();
}

// The program stops at its next MPI call, so a child process that comes and goes is soon gone. One
// that outlasts `patience` is saved with the rank.
std::optional<image::Obstacle> park(Duration patience) {
  const Instant deadline = Clock::now() + patience;
  while (true) {
    std::optional<image::Obstacle> obstacle = image::park();
    if (!obstacle || !obstacle->may_pass) return obstacle;
    const bool is_late = Clock::now() > deadline;
    if (is_late && !obstacle->is_new_child) return obstacle;
    image::resume();
    if (is_late) return image::park(image::NewChildren::are_relatives);
    std::this_thread::sleep_for(patience / 20);
  }
}

std::atomic<bool> has_forked = false;

void on_forked() {
  const board::AgentClient* const agent_client = attached_agent_client;
  family::on_forked_from_rank(agent_client != nullptr ? agent_client->channel_descriptor() : -1);
}

// A process pool may be made before MPI_Init.
[[gnu::constructor]] void watch_forks() {
  if (!image::can_be_saved || std::getenv(protect_variable) == nullptr) return;
  ::pthread_atfork([] { has_forked = true; }, nullptr, on_forked);
}

void adapt_files() {
  try {
    adapt_files_to_restore();
  } catch (const Error& error) {
    abort_job(EXIT_FAILURE, fmt::format("a restored rank {}.", error.what()));
  }
}

image::Range range_of(std::span<const std::byte> bytes) {
  return image::Range::of(bytes.data(), bytes.size());
}

// The descriptors that have come with an order to save.
class SaveFiles {
 public:
  static constexpr std::size_t count = 3;  // Of those `beside_image`.

  SaveFiles(const CheckpointMessage& order, std::span<Descriptor> sent) {
    auto next = sent.begin();
    const auto take = [&](const CheckpointMessage::Room& room) {
      image::Target target{.end_max = room.size_max};
      if (room.has_file) target.file = image::open_shard((next++)->release(), O_WRONLY);
      if (room.has_keeper_socket) target.keeper_socket = (next++)->release();
      are_open_ &= !room.has_file || target.file >= 0;
      return target;
    };
    image = take(order.rooms[0]);
    still = take(order.rooms[1]);
  }
  SaveFiles(const SaveFiles&) = delete;
  ~SaveFiles() { close(); }

  [[nodiscard]] bool are_open() const { return are_open_; }
  [[nodiscard]] std::array<int, count> beside_image() const {
    return {image.keeper_socket, still.file, still.keeper_socket};
  }
  void close() {
    for (int* each : {&image.file, &image.keeper_socket, &still.file, &still.keeper_socket})
      const image::raw::File closed(std::exchange(*each, -1));
  }

  image::Target image;
  image::Target still;

 private:
  bool are_open_ = true;
};

// One checkpoint of this process. All that needs memory is prepared before the threads are parked.
class Checkpoint {
 public:
  Checkpoint(messaging::Engine& engine, const board::CheckpointChannel& orders)
      : orders_(orders),
        node_(engine.agent_client().startup_info().self.node),
        node_name_(engine.agent_client().startup_info().node_name),
        safe_point_(engine),
        places_(safe_point_.place_regions()),
        descriptors_(safe_point_.descriptors()),
        omitted_{range_of(engine.agent_client().board().memory())} {
    descriptors_.push_back(orders.descriptor());
    descriptors_.insert(descriptors_.end(), SaveFiles::count, -1);
    for (const auto mapping : safe_point_.device_mappings()) omitted_.push_back(range_of(mapping));
    auto place = places_.begin();
    for (const SharedRegion& region : SharedRegion::all()) {
      const image::Range range = range_of(region.bytes());
      const auto [offset, share_start, share_end] = *place++;
      moved_.push_back({range, region.id().inode, region.id().offset, offset});
      shared_.push_back({range, offset, {range.start + share_start, range.start + share_end}});
    }
  }

  // Returns once the process is saved or the agent has given up, and again in a restored process.
  void take(Duration patience) {
    Descriptor new_channel = park_and_save(patience);
    if (!new_channel) family::release_relatives();
    image::resume();
    if (new_channel) {
      safe_point_.reattach(std::move(new_channel));
      publish_use_of_mpi();
      adapt_files();
    }
    safe_point_.leave();
  }

 private:
  using Order = board::CheckpointChannel::Received;

  // In a restored process, returns the channel to the new agent.
  Descriptor park_and_save(Duration patience) {
    for (Order order = ask(park_all(patience));;) {
      if (order.message.kind == Kind::measure) {
        const image::Saved counted =
            image::save({.image = {.end_max = 0}}, {descriptors_, omitted_, shared_});
        order = ask({.kind = Kind::parked, .tally = counted.tally});
      } else if (order.message.kind == Kind::discard) {
        order = ask({Kind::parked});
      } else if (order.message.kind != Kind::save) {
        return {};
      } else if (Descriptor new_channel = save(order)) {
        return new_channel;
      }
    }
  }

  // Replaces `order` by the next one, unless it returns in a restored process, with the channel.
  Descriptor save(Order& order) {
    const CheckpointMessage message = order.message;
    SaveFiles files(message, order.descriptors);
    const auto report = [&](const CheckpointMessage& outcome) {
      files.close();
      order = ask(outcome);
      return Descriptor();
    };
    if (!files.are_open()) return report(report_of(image::cannot("open the file for its image")));

    const family::SavedRelatives relatives = family::save_relatives(files.image.file);
    if (relatives.obstacle) return report(report_of(*relatives.obstacle));
    files.image.offset = relatives.offset;
    const auto with_relatives = [&](ImageTally tally) {
      tally.resident += relatives.resident;
      return tally;
    };
    const auto report_saved = [&](const ImageTally& tally) {
      report({.kind = Kind::saved, .tally = with_relatives(tally)});
      return order.message.kind != Kind::discard;
    };
    const std::int64_t saved_ns = wall_clock_ns();
    const Instant saved_at = Clock::now();
    std::ranges::copy(files.beside_image(), descriptors_.end() - SaveFiles::count);
    const image::Saved saved =
        image::save({files.image, message.still_id, files.still, std::cref(report_saved)},
                    {descriptors_, omitted_, shared_, relatives.shared});
    std::fill(descriptors_.end() - SaveFiles::count, descriptors_.end(), -1);
    if (saved.kind == image::Saved::Kind::written) return {};
    if (saved.kind == image::Saved::Kind::refused)
      return report(report_of(saved.obstacle, with_relatives(saved.tally)));

    family::announce_restored(node_);
    ask(share_regions(saved.passed));
    safe_point_.renew_identity();
    ask({.kind = Kind::restored, .number = message.number, .characters = message.characters});
    board::note_restored(saved_ns, saved_at);
    family::release_restored_relatives(saved.passed[family::passed_relatives],
                                       std::span(moved_).first(has_forked ? moved_.size() : 0));
    return Descriptor(saved.passed[family::passed_channel]);
  }

  // The relatives come last, since until then the program may start more.
  [[nodiscard]] CheckpointMessage park_all(Duration patience) const {
    std::optional<image::Obstacle> obstacle = park(patience);
    if (!obstacle && has_forked) obstacle = prepare_for_forked_children();
    if (!obstacle) obstacle = family::park_relatives(patience);
    return obstacle ? report_of(*obstacle) : CheckpointMessage{Kind::parked};
  }

  // See snapshot/family/forked_library.hpp.
  [[nodiscard]] std::optional<image::Obstacle> prepare_for_forked_children() const {
    std::ranges::for_each(descriptors_, mark_as_library_descriptor);
    if (moved_.size() <= family::moved_regions_max) return std::nullopt;
    return image::passing("has forked, and has over {} MPI windows; have the program free some",
                          family::moved_regions_max);
  }

  [[nodiscard]] CheckpointMessage report_of(const image::Obstacle& obstacle,
                                            const ImageTally& tally = {}) const {
    CheckpointMessage report = CheckpointMessage::with_text(
        obstacle.may_pass ? Kind::postponed : Kind::refused, obstacle.text);
    report.subject = obstacle.subject;
    report.tally = tally;
    if (!obstacle.never_lasts)
      report.number = safe_point_.last_activity().time_since_epoch().count();
    return report;
  }

  CheckpointMessage share_regions(std::span<const int> passed) {
    board::restored_pid = image::real_pid();
    const image::raw::File orders(passed[family::passed_checkpoint_channel]);
    image::raw::call<SYS_dup3>(orders.get(), orders_.descriptor(), O_CLOEXEC);

    const image::raw::File regions(passed[family::passed_regions]);
    auto place = places_.begin();
    for (SharedRegion& region : SharedRegion::all())
      region.on_restored(regions.get(), (place++)->offset);
    return CheckpointMessage::with_text(Kind::shared, node_name_);
  }

  // A process whose agent has gone must not run on: the job may have rolled back without it.
  Order ask(const CheckpointMessage& report) {
    orders_.send(report);
    auto order = orders_.receive();
    if (!order) ::_exit(EXIT_FAILURE);
    return std::move(*order);
  }

  const board::CheckpointChannel& orders_;
  NodeId node_;
  std::string_view node_name_;
  SafePoint safe_point_;
  std::vector<board::RegionPlace> places_;
  std::vector<int> descriptors_;
  std::vector<image::Range> omitted_;
  std::vector<image::SharedRange> shared_;
  std::vector<family::MovedRegion> moved_;
};

// Stops early for the next order, since the checkpoint that follows leads here again.
void resend(messaging::Engine& engine, const board::CheckpointChannel& orders) {
  pollfd next_order{.fd = orders.descriptor(), .events = POLLIN};
  for (int pause_ms = 1; Resender::resend(engine) && ::poll(&next_order, 1, pause_ms) == 0;) {
    pause_ms = std::min(pause_ms + 1, resend_interval_ms);
  }
}

std::optional<board::CheckpointChannel::Received> await_order(
    messaging::Engine& engine, const board::CheckpointChannel& orders) {
  pollfd next_order{.fd = orders.descriptor(), .events = POLLIN};
  while (::poll(&next_order, 1, Resender::interval / 1ms) == 0)
    Resender::resend_if_unattended(engine);
  return orders.receive();
}

void serve(messaging::Engine& engine, const board::CheckpointChannel& orders,
           DescriptorReserve reserve) {
  while (const auto order = await_order(engine, orders)) {
    reserve.release();
    Checkpoint(engine, orders).take(std::chrono::milliseconds(order->message.number));
    reserve.take();
    resend(engine, orders);
  }
}

}  // namespace

void start_checkpoint_thread(messaging::Engine& engine) {
  image::start.pid = image::real_pid();  // It may be a fork of the process that loaded this.
  if (image::can_be_saved) image::locate_frequent_calls();
  if (image::can_be_saved) image::enable_covered_writes();
  auto [own_end, agent_end] = board::Channel::make_pair();
  engine.agent_client().send(board::OpenCheckpointChannel{}, std::array{agent_end.get()});
  agent_end.reset();
  engine.allow_library_threads();

  messaging::start_library_thread(
      "tocsin", [&engine, orders = board::CheckpointChannel(std::move(own_end)),
                 reserve = DescriptorReserve()] { serve(engine, orders, reserve); });
}

}  // namespace tocsin::mpi
