#pragma once

#include "store/disk/disk.hpp"

namespace tocsin::store {

// Does this node's part in a search of the disks: lists its folder, reads the seats that the
// root gives it into the holdings, and records the history.
class Loader {
 public:
  Loader(const ServerContext& context, Disk& disk, std::size_t founder_count)
      : context_(context),
        disk_(disk),
        report_{context.self},
        is_onlooker_(index_of(context.self) >= founder_count) {}

  // Starts what the watermarks require.
  void advance();
  // Fills in the fields that concern a search.
  void report(Progress& progress) const;
  // Of the parts that this node has read for the current order. Empty if there are none.
  [[nodiscard]] const Layout& layout() const { return layout_; }
  void consent() { report_.history_accepted = context_.watermarks().history.revision; }
  // The agent has begun a rollback, and takes part in every one from now on.
  void end_onlooking() { is_onlooker_ = false; }

 private:
  void list(Stamp search);
  void load(const LoadOrder& order);
  void record(const History& history);
  void check_source();
  void on_seat(const DecisionId& order, Seat seat);

  const ServerContext& context_;
  Disk& disk_;
  DiskReport report_;
  bool is_onlooker_;  // See protocol/checkpoints/onlooker.hpp.
  SourceCheck source_check_ = SourceCheck::pending;
  Layout layout_;
  Stamp search_ = 0;
  DecisionId order_;
  std::uint32_t revision_ = 0;  // Of the history that it has begun to record.
  Disk::TaskId list_task_ = 0;
  Disk::TaskId load_task_ = 0;
};

}  // namespace tocsin::store
