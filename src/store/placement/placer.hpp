// Plans where the shards of a protected job's checkpoint go (protocol/checkpoints/shard_plan.hpp),
// from the room that this node has now, and tells the user.
#pragma once

#include <optional>
#include <string>

#include "store/disk/flusher.hpp"
#include "store/memory/setback.hpp"
#include "store/placement/folder_shards.hpp"
#include "store/placement/lent_shards.hpp"
#include "store/placement/write_behind.hpp"

namespace tocsin::store {

[[nodiscard]] Footprint footprint_of(const Holdings& holdings, const Version& version);

class Placer {
 public:
  using Responder = std::function<void(Reply)>;

  Placer(const ServerContext& context, Disk& disk, const Flusher& flusher, FolderShards& folder,
         LentShards& lent)
      : context_(context), disk_(disk), flusher_(flusher), folder_(folder), lent_(lent) {}

  void plan(PlanShards request, const Responder& respond);
  // Call it after any change.
  void advance() { behind_.advance(lent_.last_hold()); }
  // Whether a shard that the last plan has not foreseen is to go to the folder, if that can be
  // used.
  [[nodiscard]] bool must_overflow(std::uint64_t size) const {
    return room_.has_folder && (size > plan_.growth_max || plan_.column == 0);
  }
  // The most that may be written for a shard on this node that was planned with that size.
  [[nodiscard]] std::uint64_t size_max_for(std::uint64_t size) const;
  // Call it when an image is published, since until then the plan may change.
  void announce();
  // Adds what the user can do to "node 3 has no room...".
  [[nodiscard]] std::string explain(const NoRoom& problem, std::uint64_t shard_size) const;

 private:
  [[nodiscard]] NodeRoom measure_room() const;
  void conclude(const PlanShards& request, bool is_folder_shared, const Responder& respond);
  [[nodiscard]] std::string describe() const;

  const ServerContext& context_;
  Disk& disk_;
  const Flusher& flusher_;
  FolderShards& folder_;
  LentShards& lent_;
  WriteBehind behind_{context_};
  NodeRoom room_;
  ShardPlan plan_;
  std::string folder_problem_;  // Why the last plan could not count on the folder.
  // Other nodes have had no room for a version's parity: which, and in which view.
  std::pair<Version, std::uint32_t> parity_failure_;
  Setback setback_;  // In which the images go to the folder, because of that.
  Version last_safe_;
  std::string announced_;
  bool has_written_behind_ = false;  // From then on, a loan now and then is not worth a line.
};

}  // namespace tocsin::store
