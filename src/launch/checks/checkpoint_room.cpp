#include "launch/checks/checkpoint_room.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <bit>

#include "protocol/checkpoints/crowding.hpp"
#include "store/buffer_pool.hpp"
#include "store/spare_memory.hpp"
#include "store/spill_folder.hpp"
#include "store/wording.hpp"

namespace tocsin::launch {
namespace {

// Down to three binary digits, so that hosts of one kind give the same line, which is printed once.
std::string describe_roughly(double bytes) {
  const auto whole = static_cast<std::uint64_t>(bytes);
  const std::uint64_t unit = std::max<std::uint64_t>(std::bit_floor(whole) / 4, 1);
  return store::describe_size(whole / unit * unit);
}

}  // namespace

CheckResult check_checkpoint_room(const RunOptions& options) {
  store::RoomSettings room = options.job.checkpoint_room;
  room.nodes_on_machine = options.local_nodes;
  constexpr std::uint64_t sample = 1 << 30;
  const double factor =
      static_cast<double>(checkpoints::room_needed({sample, 0, sample}, options.node_count(), {})) /
      sample;
  const auto ranks_that_fit = [&] {
    return describe_roughly(static_cast<double>(store::memory_budget(room, store::spare_memory())) /
                            factor);
  };
  const std::string cost =
      fmt::format("checkpoints take up to {:.1f} times the memory of a node's ranks", factor);

  const std::string disk = store::choose_spill_folder(room);
  if (!disk.empty()) {
    return {Severity::ok, fmt::format("{}, and go to {} too if the ranks use over {}", cost, disk,
                                      ranks_that_fit())};
  }
  if (has_checkpoint_folder(options.job)) {
    return {Severity::ok, fmt::format("{}. If the ranks use over {}, they pause to write them "
                                      "straight to {}, which must be shared",
                                      cost, ranks_that_fit(), options.job.protect->folder)};
  }
  // With nowhere else to go, the store takes all that is spare, as it does when it is given a size.
  room.memory_max = std::min<std::uint64_t>(room.memory_max, INT64_MAX);
  return {Severity::warning,
          fmt::format("{}, and there is no disk for them, so the ranks may use at most {}\n"
                      "  For larger ranks, or ranks that grow, give a shared --checkpoint-dir.",
                      cost, ranks_that_fit())};
}

}  // namespace tocsin::launch
