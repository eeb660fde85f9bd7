#include "store/disk/salvage.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "store/disk/flusher.hpp"

namespace tocsin::store {
namespace {

struct Part {
  Seat seat;
  std::vector<Shard> shards;
};

// Another node may have heard that the committed layout was confirmed, and dropped the one before.
std::vector<Part> parts_to_salvage(const ServerContext& context) {
  const Watermarks& known = context.watermarks();
  std::vector<Part> parts;
  for (const DecisionId& layout : std::set{known.in_memory, known.committed.id}) {
    if (known.history.voids(layout.version)) continue;
    if (auto shards = own_column(context, layout))
      parts.push_back({*context.holdings.find(layout, context.self), std::move(*shards)});
  }
  return parts;
}

// A search takes a salvaged version only beside an older one that is committed, or the start of the
// run. So this is false if the others have gone on to a newer flush, or have finished the job and
// removed all.
bool is_of_use(const Folder& folder, const Version& version) {
  std::optional<Version> newest;
  for (const FoundFlush& found : folder.list().flushes) {
    if (found.is_committed || !found.flush.version)
      newest = std::max(newest, std::optional(found.flush.version));
  }
  return newest && *newest < version;
}

}  // namespace

void salvage(const ServerContext& context, Disk& disk, const std::function<void()>& done) {
  if (!disk.has_folder()) return done();
  const Version confirmed = context.watermarks().in_memory.version;
  const auto has_written = std::make_shared<bool>();
  const auto task = [=, parts = parts_to_salvage(context)](Disk::Access& access) {
    for (const auto& [seat, shards] : parts) {
      const Flush flush = salvage_of(seat.layout.id);
      if (!is_of_use(access.folder, flush.version)) continue;
      access.folder.write(flush, seat, shards, [&] { return access.thread.stop_requested(); });
      if (flush.version == confirmed) {
        access.folder.record_salvage(flush);
        *has_written = true;
      }
      if (!is_of_use(access.folder, flush.version)) access.folder.remove(flush);
    }
  };
  disk.run("write a checkpoint to", task, [=, &context](const std::string& failure) {
    if (*has_written) {
      context.agent.log(checkpoint_event(
          confirmed, "salvaged", "too few nodes answer for a flush, so it wrote its own part"));
    } else if (!failure.empty()) {
      context.agent.print(
          fmt::format("checkpoint {} did not reach the disk: {}", confirmed.label, failure));
    }
    done();
  });
}

}  // namespace tocsin::store
