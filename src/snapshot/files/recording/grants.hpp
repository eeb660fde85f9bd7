#pragma once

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
    std::function<std::uint64_t(FileId, Extent)> end_if_rewritten;  // As in PossibleEdits.
  };
  struct Terms {
    FileId file;
    std::int64_t born_ns = 0;
    std::uint64_t covered_from = 0;
    bool is_for_sole_writer = false;
  };

  explicit Grants(Handlers handlers) : handlers_(std::move(handlers)) {}

  // For a process that is stopped in `query`. Empties its lane, which is made if need be, and names
  // it in the answer. A pipe has no journal.
  void open_lane(pid_t process, Journal* journal, image::GrantQuery& query);
  [[nodiscard]] bool has_lane(pid_t process) const;
  // `before_new` is called unless the process has that grant already, or can get none.
  void grant(pid_t process, Journal* journal, int descriptor, const Terms& terms,
             const std::function<void()>& before_new);
  // Passes on the writes that have returned, and renews the leases.
  void collect();
  // Only passes on those of the lanes that have a grant of `file`.
  void collect(FileId file);
  // Of one file, or of all. A grant whose write is under way ends at a later `collect`.
  void revoke(std::optional<FileId> file = std::nullopt);
  void revoke_sole_writers(FileId file);
  // Those of one descriptor. False while a write under one of them is under way.
  [[nodiscard]] bool revoke_descriptor(pid_t process, int descriptor);
  void on_process_gone(pid_t process);
  // Removes the lanes. A write that is still under way counts as one that was killed.
  void end_version();
  // Those for which the process of `thread` has a grant.
  [[nodiscard]] std::set<int> descriptors_of(pid_t thread) const;

  [[nodiscard]] bool is_empty() const { return count_ == 0; }
  [[nodiscard]] bool is_lane(FileId file) const;

 private:
  struct Lane {
    pid_t process = 0;  // Zero once it has gone.
    Journal* journal = nullptr;
    std::uint64_t number = 0;
    std::unique_ptr<LaneFile> file;
    std::map<std::size_t, FileId> granted;  // By the grant's index.
    Extent asked;                           // Of the write for which the process has last asked.
  };

  [[nodiscard]] Lane* find_lane(pid_t process, const Journal* journal);
  void revoke_if(const std::function<bool(const image::WriteLane::Grant&, FileId)>& is_due);
  // Passes on the notes before offset `end`.
  void log_notes(const Lane& lane, std::uint32_t end) const;
  void end_revoked(Lane& lane);

  Handlers handlers_;
  std::vector<Lane> lanes_;
  std::uint64_t lane_count_ = 0;  // Of all versions.
  std::size_t count_ = 0;         // Of the grants that have not ended.
};

}  // namespace tocsin::snapshot::files
