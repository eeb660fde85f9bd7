#pragma once

#include <bitset>
#include <list>
#include <map>
#include <set>

#include "snapshot/files/extents.hpp"
#include "snapshot/files/journal/journal.hpp"
#include "snapshot/files/journal/lane_file.hpp"

namespace tocsin::snapshot::files {

// The tracer's side of image/write_lane.hpp. Each rank has one lane for each journal, from its
// first query until the next cut, and one for its pipes. Members throw Error.
class Grants {
 public:
  // How often `collect` should be called while there are grants.
  static constexpr Duration collect_interval = 20ms;

  struct Handlers {
    std::function<void(FileId, const Written&)> on_written;
    // No more writes can follow under one grant. `left` is the file after the last, if any.
    std::function<void(FileId, bool is_exact, const std::optional<InodeState>& left)> on_ended;
  };
  struct Terms {
    FileId file;
    std::int64_t born_ns = 0;
    std::uint64_t covered_from = 0;
    image::WriteLane::SavedRanges saved{};
    InodeState state;
    const Extents* written = nullptr;  // By this node.
    std::uint64_t holes_from = 0;      // From here on, it has written nothing else.
    bool is_for_sole_writer = false;
    bool trusts_holes = false;
  };

  explicit Grants(Handlers handlers) : handlers_(std::move(handlers)) {}

  // For a process that is stopped in `query`. Empties its lane, which is made if need be, and names
  // it in the answer. A pipe has no journal.
  void open_lane(pid_t process, Journal* journal, image::GrantQuery& query);
  [[nodiscard]] bool has_lane(pid_t process) const;
  // `before_new` is called unless the process has that grant already, or can get none.
  void grant(pid_t process, Journal* journal, int descriptor, const Terms& terms,
             const std::function<void()>& before_new);
  // For the grants of a file that a call which has stopped has looked at or changed. That call
  // leaves a sole writer's grant in force. `written` is where it may have written.
  void update(const Terms& terms, Extent written = {});
  // Passes on the writes that have returned, and renews the leases.
  void collect();
  // Only passes on those of the lanes that have a grant of `file`.
  void collect(FileId file);
  // Of one file, or of all. A grant whose write is under way ends at a later `collect`.
  void revoke(FileId file);
  void revoke();
  // With the file's `state`, only if that is not as they have left it.
  void revoke_sole_writers(FileId file, const std::optional<InodeState>& state = std::nullopt);
  // Those of one descriptor. False while a write under one of them is under way.
  [[nodiscard]] bool revoke_descriptor(pid_t process, int descriptor);
  void on_process_gone(pid_t process);
  // Removes the lanes. A write that is still under way counts as one that was killed.
  void end_version();
  // Those for which the process of `thread` has a grant.
  [[nodiscard]] std::set<int> descriptors_of(pid_t thread) const;

  [[nodiscard]] bool is_empty() const { return files_.empty(); }
  [[nodiscard]] bool is_lane(FileId file) const;

 private:
  struct Lane {
    pid_t process = 0;  // Zero once it has gone.
    Journal* journal = nullptr;
    std::uint64_t number = 0;
    std::unique_ptr<LaneFile> file;
    std::map<std::size_t, FileId> granted;  // By the grant's index.
  };

  struct Granted {
    std::size_t written_index = 0;
    std::set<std::pair<Lane*, std::size_t>> grants;  // Each as its lane and its index there.
  };

  [[nodiscard]] Lane* find_lane(pid_t process, const Journal* journal);
  [[nodiscard]] std::size_t list_written(const Terms& terms);
  void revoke_if(FileId file, const std::function<bool(const image::WriteLane::Grant&)>& ends);
  // Passes on the notes before offset `end`.
  void log_notes(const Lane& lane, std::uint32_t end) const;
  void end_revoked(Lane& lane);

  Handlers handlers_;
  std::list<Lane> lanes_;
  std::map<FileId, Granted> files_;  // Those that have grants which have not ended.
  std::unique_ptr<LaneFile> table_;  // It is made with the first lane.
  std::bitset<std::tuple_size_v<image::WrittenTable>> is_index_taken_;
  std::uint64_t lane_count_ = 0;  // Of all versions.
};

}  // namespace tocsin::snapshot::files
