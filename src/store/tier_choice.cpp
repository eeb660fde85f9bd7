#include "store/tier_choice.hpp"

#include <fmt/format.h>

#include <utility>

#include "protocol/checkpoints/crowding.hpp"
#include "store/wording.hpp"

namespace tocsin::store {
namespace {

// Less memory than this is not worth a line.
constexpr std::uint64_t announced_memory_min = 256 << 20;

}  // namespace

Tier TierChoice::choose(std::uint64_t node_image_bytes) {
  const Watermarks& known = context_.watermarks();
  const std::tuple question(node_image_bytes, known.newest_safe());
  if (std::exchange(question_, question) == question) return answer_;

  room_needed_ = room_needed({node_image_bytes, 0, node_image_bytes}, context_.view.live().size(),
                             known.committed.machines);
  if (context_.buffers.suits_memory(room_needed_)) return answer_ = Tier::memory;
  return answer_ = context_.buffers.suits_disk(room_needed_) ? Tier::own_disk : Tier::folder;
}

void TierChoice::announce(Tier used, const std::string& folder) {
  const bool is_trifle = !announced_ && used != Tier::folder && room_needed_ < announced_memory_min;
  if (std::exchange(announced_, used) == used) return;

  const std::string saved = describe_size(std::get<std::uint64_t>(question_));
  std::string text =
      used == Tier::folder
          ? fmt::format(
                "checkpoints go straight to {}, to leave the memory to the ranks. For each, "
                "node {} pauses until it has written {}",
                folder, index_of(context_.self), saved)
          : fmt::format("checkpoints are kept in memory{}. Node {} saves {}, and needs up to {}",
                        used == Tier::own_disk ? " and on the nodes' own disks" : "",
                        index_of(context_.self), saved, describe_size(room_needed_));
  const char* name = used == Tier::folder ? "folder" : used == Tier::memory ? "memory" : "own_disk";
  context_.agent.log({"checkpoint_tier", text, {{"tier", name}}});
  if (!is_trifle && !context_.view.parent(context_.self)) context_.agent.print(std::move(text));
}

}  // namespace tocsin::store
