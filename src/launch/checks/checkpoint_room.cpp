#include "launch/checks/checkpoint_room.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <bit>

#include "protocol/checkpoints/crowding.hpp"
#include "store/memory/spare_memory.hpp"
#include "store/memory/spill_folder.hpp"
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
  const auto in_states = [&](const auto& room_for) {
    constexpr std::uint64_t sample = 1 << 30;
    return static_cast<double>(room_for({sample, 0, sample}, options.node_count(), {})) / sample;
  };
  const auto ranks_that_fit = [&](double states, store::Margin margin = store::Margin::wide) {
    // The ranks' own memory is not spare, but does not count against --checkpoint-memory.
    const double spare =
        static_cast<double>(std::max<std::int64_t>(store::spare_memory("/", margin), 0));
    return describe_roughly(std::min(spare / room.nodes_on_machine / (1 + states),
                                     static_cast<double>(room.memory_max) / states));
  };
  const double two = in_states(checkpoints::room_for_two_copies);
  const double one = in_states(checkpoints::room_for_one_copy);
  const std::string cost = fmt::format(
      "checkpoints take up to {:.1f} times the memory of a node's ranks, or {:.2f} times as one "
      "copy, and half of that if it packs as most does. If it does not pack, and the ranks use "
      "over {}, only one copy is kept, and they pause until it is confirmed",
      two, one, ranks_that_fit(two));

  const std::string disk = store::choose_spill_folder(room);
  if (!disk.empty())
    return {Severity::ok,
            fmt::format("{}. Over {}, they go to {} too", cost, ranks_that_fit(one), disk)};
  if (has_checkpoint_folder(options.job)) {
    return {Severity::ok, fmt::format("{}. Over {}, the rest goes to {}, which must be shared",
                                      cost, ranks_that_fit(one), options.job.protect->folder)};
  }
  return {Severity::warning,
          fmt::format("{}. There is no disk for them, so the ranks may use at most {}, or {} if "
                      "that packs to half\n"
                      "  For larger ranks, or ranks that grow, give a shared --checkpoint-dir.",
                      cost, ranks_that_fit(one, store::Margin::narrow),
                      ranks_that_fit(one / 2, store::Margin::narrow))};
}

}  // namespace tocsin::launch
