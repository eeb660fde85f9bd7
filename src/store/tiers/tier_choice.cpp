#include "store/tiers/tier_choice.hpp"

#include <fmt/format.h>

#include <array>
#include <utility>

#include "protocol/checkpoints/crowding.hpp"
#include "store/wording.hpp"

namespace tocsin::store {
namespace {

// Less memory than this is not worth a line.
constexpr std::uint64_t announced_memory_min = 256 << 20;

// In the event log, by Tier.
constexpr std::array tier_names{"memory", "own_disk", "folder", "folder", "one_copy"};

}  // namespace

TierChoice::Choice TierChoice::choose(std::uint64_t node_image_bytes, bool prefers_folder) {
  const Watermarks& known = context_.watermarks();
  prefers_folder |=
      std::get<bool>(question_) && std::get<Version>(question_) == known.newest_safe();
  const std::tuple question(node_image_bytes, known.newest_safe(), prefers_folder);
  if (std::exchange(question_, question) == question) return answer_;

  const BufferPool& buffers = context_.buffers;
  const std::size_t node_count = context_.view.live().size();
  room_needed_ = room_needed(load(), node_count, known.committed.machines);
  const std::uint64_t unused = buffers.unused_memory();
  room_to_grow_ = (unused - std::min(unused, room_needed_)) / 4;
  if (!prefers_folder && buffers.suits_memory(room_needed_))
    return answer_ = {Tier::memory, Tier::memory};
  if (!prefers_folder && buffers.suits_disk(room_needed_))
    return answer_ = {Tier::own_disk, Tier::own_disk};
  const std::uint64_t two_copies =
      room_for_two_copies(load(), node_count, known.committed.machines);
  const auto [memory, disk] = buffers.capacity(Margin::wide);
  const Tier last_resort = two_copies <= memory          ? Tier::memory
                           : two_copies <= memory + disk ? Tier::own_disk
                                                         : Tier::one_copy;
  return answer_ = {node_image_bytes <= unused ? Tier::staged : Tier::folder, last_resort};
}

void TierChoice::announce(const std::string& folder) {
  if (!used_) return;
  const Tier used = *used_;
  const bool is_trifle =
      !announced_ && used <= Tier::own_disk && room_needed_ < announced_memory_min;
  if (std::exchange(announced_, used) == used) return;

  std::string text = describe(used, folder);
  context_.agent.log(
      {"checkpoint_tier", text, {{"tier", tier_names.at(static_cast<std::size_t>(used))}}});
  if (!is_trifle && !context_.view.parent(context_.self)) context_.agent.print(std::move(text));
}

Load TierChoice::load() const {
  const auto bytes = std::get<std::uint64_t>(question_);
  return {bytes, 0, bytes};
}

std::string TierChoice::describe(Tier tier, const std::string& folder) const {
  const std::size_t self = index_of(context_.self);
  const std::string saved = describe_size(load().bytes);
  if (tier == Tier::staged) {
    return fmt::format(
        "checkpoints go to {} while the program runs. For each, node {} pauses to copy {} into "
        "memory that the ranks can take back",
        folder, self, saved);
  }
  if (tier == Tier::folder) {
    return fmt::format(
        "checkpoints go straight to {}, to leave the memory to the ranks. For each, node {} pauses "
        "until it has written up to {}",
        folder, self, saved);
  }
  if (tier == Tier::one_copy) {
    return fmt::format(
        "node {} has room for only one copy of its checkpoint. It saves {}, needs up to {}, and "
        "pauses until it has sent what has changed. If the ranks may grow, give a shared "
        "--checkpoint-dir",
        self, saved,
        describe_size(room_for_one_copy(load(), context_.view.live().size(),
                                        context_.watermarks().committed.machines)));
  }
  return fmt::format("checkpoints are kept in memory{}. Node {} saves {}, and needs up to {}",
                     tier == Tier::own_disk ? " and on the nodes' own disks" : "", self, saved,
                     describe_size(room_needed_));
}

}  // namespace tocsin::store
