#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "recovery/checkpoint_client.hpp"
#include "recovery/restore.hpp"
#include "recovery/series_claim.hpp"
#include "recovery/shared_blocks.hpp"
#include "store/disk/disk_warnings.hpp"

namespace tocsin::recovery {

// A rank's side of its checkpoints. tocsin/recovery.h says what each call promises.
class Checkpoints {
 public:
  Checkpoints(messaging::Engine& engine, const std::string& folder, SeriesClaim series)
      : server_(engine, folder), series_(std::move(series)) {}

  // For the communicator that tocsin_start or tocsin_recover gives.
  void on_new_communicator(const Communicator& comm, int recoveries) {
    series_.on_new_communicator(comm, recoveries);
    has_recovered_since_ = true;
  }

  [[nodiscard]] ProcessId world() const { return series_.world(); }
  [[nodiscard]] BlockMap& blocks() { return blocks_; }
  [[nodiscard]] store::Watermarks watermarks() {
    return server_.call(store::GetStatus{}).response.status;
  }
  // Watermarks only advance, so they go on naming a version that a restore has gone back past.
  [[nodiscard]] std::int64_t label_unless_abandoned(const store::Version& version,
                                                    const store::Watermarks& known) const {
    const bool is_abandoned = known.history.voids(version) || restores_.voids(version);
    return is_abandoned ? store::Version{}.label : version.label;
  }

  // Returns the label of the restored version.
  [[nodiscard]] std::int64_t restore(Communicator& comm, RestoreScope scope);
  void save(Communicator& comm, std::int64_t label);
  void wait(Communicator& comm, store::StorageLevel level);
  // Waits for the latest version to reach the disk, if there is a folder. A failure only prints a
  // warning.
  void finish(Communicator& comm);

 private:
  // Returns whether `repeats` is true at every rank.
  [[nodiscard]] bool prepare_restore(Communicator& comm, bool repeats);
  // Returns what is wrong, or nothing.
  [[nodiscard]] std::string check_folder(Communicator& comm, const std::string& of_node) const;
  // Returns the newest rollback or branch that any rank has heard of.
  [[nodiscard]] store::Stamp check_with_all_ranks(Communicator& comm, std::int64_t label,
                                                  const std::vector<BlockRange>& ids,
                                                  const store::Watermarks& watermarks,
                                                  const std::string& no_room);
  store::Watermarks await_last(const store::Version& version, Communicator& comm);
  void warn_of_disk(const store::Watermarks& watermarks, bool is_last);

  CheckpointClient server_;
  SeriesClaim series_;
  BlockMap blocks_;
  SharedBlocks shared_;
  std::optional<ContextId> restored_on_;
  messaging::GroupRef savers_;        // That communicator's members.
  bool has_recovered_since_ = false;  // Since they last saved or restored.
  RankHistory history_;
  // A branch for each restore by this rank. The store knows only those that have read a disk.
  checkpoints::History restores_;
  bool saved_since_restore_ = false;
  std::uint64_t replication_failures_ = 0;
  store::DiskWarnings disk_warnings_;
};

}  // namespace tocsin::recovery
