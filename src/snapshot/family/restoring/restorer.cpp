#include "snapshot/family/restoring/restorer.hpp"
#include "snapshot/family/exchange.hpp"

#include <algorithm>
#include <cstdlib>
#include <utility>

#include "base/pipe.hpp"
#include "board/channel.hpp"
#include "board/channel_broker.hpp"
#include "board/checkpoint_channel.hpp"
#include "board/messages.hpp"
#include "snapshot/family/rank.hpp"
#include "snapshot/family/restoring/assignment.hpp"
#include "snapshot/family/restoring/deferred_filter.hpp"
#include "snapshot/family/restoring/growth.hpp"
#include "snapshot/family/restoring/inherited_files.hpp"
#include "snapshot/family/restoring/process_tree.hpp"
#include "snapshot/family/restoring/shared_files.hpp"
#include "snapshot/image/inspection.hpp"
#include "snapshot/image/open_shard.hpp"
#include "snapshot/image/staged_memory.hpp"

namespace tocsin::snapshot::family {
namespace {

using board::CheckpointMessage;

using Order = board::CheckpointChannel::Received;

// The places of an order's descriptors.
enum : std::size_t { image_index, regions_index, still_index };

image::Source source_of(const Order& order) {
  return {order.descriptors[image_index].get(), order.descriptors[still_index].get(),
          order.descriptors[regions_index].get()};
}

bool is_intact(const Order& order) {
  return image::StagedMemory().load(source_of(order), order.message.image, order.message.still);
}

// Returns if it finds nothing wrong, or the image is damaged, which the restore will see to.
void inspect_family(const board::CheckpointChannel& orders, const Order& order) {
  const int shard = source_of(order).image;
  std::string preface;
  try {
    const Manifest manifest = Manifest::read(shard);
    for (const Member& member : manifest.members) {
      if (member.wait_status) continue;
      preface = preface_for(manifest, member);
      const image::Description description = image::Description::read(shard, member.offset);
      const bool is_rank = &member == &manifest.members[manifest.rank];
      image::inspect(description, is_rank ? member.executable : "");
      InheritedFiles::check_can_share(description, order.message);
    }
  } catch (const Error&) {
    if (is_intact(order)) report_failure(orders.descriptor(), preface);
  }
}

[[noreturn]] void restore_family(int channel, const board::CheckpointChannel& orders,
                                 const Order& order, const image::StagedMemory* staged) {
  const auto [shard, still, regions] = source_of(order);
  Assignment assignment{.manifest = Manifest::read(shard),
                        .shard = shard,
                        .still = still,
                        .orders = orders.descriptor()};
  const Manifest& manifest = assignment.manifest;
  std::vector<image::Description> images;
  images.reserve(manifest.members.size());
  for (const Member& member : manifest.members) {
    images.push_back(member.wait_status ? image::Description{}
                                        : image::Description::read(shard, member.offset));
  }
  // The rank was saved last, so no member's clock goes back.
  image::ClockReadings saved = images[manifest.rank].header.clocks;
  saved.time_of_day_ns += static_cast<std::int64_t>(order.message.number);
  assignment.clock_shifts = image::shifts_from(saved);
  image::note_start();
  const InheritedFiles inherited(images, order.message);
  FamilyFiles files = open_shared_files(manifest, images, shard);
  inherited.share(shard, orders, files.descriptors);
  inherited.trap_copies();
  Pipe reports = make_pipe();
  auto [gate, gate_keeper] = board::Channel::make_pair();
  assignment.estate = {
      .tree = ProcessTree::plant(manifest.members),
      .files = std::move(files),
      .reports = reports.reading.release(),
      .passed_to_rank = {channel, orders.descriptor(), regions, gate_keeper.release()},
      .passed_to_relatives = {reports.writing.release(), gate.release(), regions, channel},
      .workers = find_workers(manifest.members, images)};
  grow_family(std::move(assignment), staged);
}

class Restorer {
 public:
  Restorer(int channel, Descriptor orders) : channel_(channel), orders_(std::move(orders)) {}

  // For a restorer that has executed early. A damaged image is reported only by the restore.
  void load(const Assignment& assignment) {
    orders_.send({CheckpointMessage::Kind::verifying});
    const Descriptor shard(assignment.shard);
    const Descriptor still(assignment.still);
    try {
      staged_.emplace(image::Description::read(shard.get(), assignment.manifest.members[0].offset));
    } catch (const Error&) {
      staged_.emplace();
    }
    const auto [of_shard, of_still] = assignment.unverified.value();
    is_verified_ = staged_->load(assignment.source(), of_shard, of_still);
    if (!is_verified_) staged_.emplace();
  }

  int obey() {
    while (auto order = orders_.receive()) {
      for (Descriptor* file : {&order->descriptors[image_index], &order->descriptors[still_index]})
        file->reset(image::open_shard(file->release(), O_RDONLY));
      try {
        obey(*order);
      } catch (const Error&) {
        report_failure(orders_.descriptor());
      }
    }
    return EXIT_FAILURE;
  }

 private:
  void obey(const Order& order) {
    if (order.message.kind == CheckpointMessage::Kind::verify) {
      execute_early(order);
      orders_.send({CheckpointMessage::Kind::verifying});
      is_verified_ = is_intact(order);
      return;
    }
    install_deferred_filter();
    if (order.message.kind == CheckpointMessage::Kind::inspect) {
      inspect_family(orders_, order);
      orders_.send({CheckpointMessage::Kind::inspected});
    } else if (is_verified_ || is_intact(order)) {
      restore_family(channel_, orders_, order, staged_ ? &*staged_ : nullptr);
    } else {
      orders_.send(CheckpointMessage::with_text(CheckpointMessage::Kind::damaged,
                                                "its image arrives here damaged"));
    }
  }

  // Returns if the rank has relatives, or on any error: the image may be damaged, or the undo may
  // have yet to bring the program back.
  void execute_early(const Order& order) const {
    const auto [shard, still, regions] = source_of(order);
    Assignment assignment{.shard = shard,
                          .still = still,
                          .orders = orders_.descriptor(),
                          .passed = {channel_},
                          .unverified = {{order.message.image, order.message.still}}};
    Descriptor executable;
    try {
      assignment.manifest = Manifest::read(shard);
      if (assignment.manifest.members.size() > 1) return;
      const Member& rank = assignment.manifest.members[0];
      executable = open_executable(rank, image::Description::read(shard, rank.offset));
    } catch (const Error&) {
      return;
    }
    execute(assignment, executable);
  }

  int channel_;
  board::CheckpointChannel orders_;
  bool is_verified_ = false;
  std::optional<image::StagedMemory> staged_;  // Empty unless the restorer has executed early.
};

}  // namespace

void take_assignment_if_any() {
  const std::optional<Assignment> assignment = inherited_assignment();
  if (!assignment) return;
  if (assignment->estate) grow_pool(*assignment);
  if (!assignment->unverified) become_image(*assignment);
  Restorer restorer(assignment->passed[0], Descriptor(assignment->orders));
  restorer.load(*assignment);
  ::_exit(restorer.obey());
}

int run_restorer() {
  take_assignment_if_any();
  const char* locator = std::getenv(board::channel_variable);
  if (locator == nullptr) throw Error("only mpiexec runs this command");
  // The agent's first reply stays in the channel, for the restored rank to read.
  board::Channel channel(board::claim_channel(locator));
  auto [own_end, agent_end] = board::Channel::make_pair();
  const board::AgentRequest request = board::OpenCheckpointChannel{.awaits_image = true};
  channel.send(wire::encode(request), std::array{agent_end.get()});
  agent_end.reset();
  while (channel.has_backlog()) channel.flush();
  return Restorer(channel.descriptor(), std::move(own_end)).obey();
}

}  // namespace tocsin::snapshot::family
