#pragma once

#include <map>
#include <optional>
#include <set>
#include <span>

#include "snapshot/files/journal/journal.hpp"
#include "snapshot/files/recording/node_record.hpp"

namespace tocsin::snapshot::files {

// The logical nodes that run on this host, and the disks that each would have had without a move.
class Residents {
 public:
  // Leaves a list of this host's disks in `home`, for a rollback that has no checkpoint to tell.
  Residents(const Journal& home, JobId job, NodeId host);

  // The record of a node that starts from the job's beginning. If nothing is known of the host on
  // which it began, each of that host's local disks counts as another than this one's.
  [[nodiscard]] NodeRecord first_record_of(NodeId node) const;
  // No rank has run yet. So unless its own host has left a list, that node begins on this one.
  void on_first_placed(NodeId node) { begun_here_.insert(node); }
  // From a host that shares no home with this one.
  void learn(NodeId host, const SurveySummary& summary) { summaries_[host] = summary; }
  [[nodiscard]] const SurveySummary* summary_of(NodeId host) const;
  // Empty if that host has left no list in this one's home journal.
  [[nodiscard]] std::optional<Disks> disks_of(NodeId host) const;
  // Whether any host that the job has ever had is known to have another disk at `path`.
  [[nodiscard]] bool is_disk_per_host(const std::string& path) const;
  // Returns how many hosts have left their lists, as one does that joins.
  [[nodiscard]] std::size_t read_lists() const;
  void reset(std::span<const NodeRecord> records);

  [[nodiscard]] const Disks& disks() const { return disks_; }
  [[nodiscard]] const std::map<NodeId, Disks>& first_disks() const { return first_disks_; }
  [[nodiscard]] bool has_guests() const { return has_guests_; }
  // Whether `path` leads to another disk here than on the host where `node` began.
  [[nodiscard]] bool is_guest(NodeId node, const std::string& path) const {
    return has_guests_ && first_disks_.at(node).differ_at(path, disks_);
  }
  // Whether `path` would have led these two nodes to two different files.
  [[nodiscard]] bool are_apart(NodeId one, NodeId other, const std::string& path) const {
    return has_guests_ && first_disks_.at(one).differ_at(path, first_disks_.at(other));
  }

 private:
  [[nodiscard]] std::string list_of(NodeId host) const;
  [[nodiscard]] const Disks* listed_in(const std::string& list) const;

  const Journal& home_;
  JobId job_;
  Disks disks_ = Disks::of_this_host();
  mutable std::map<std::string, Disks> lists_;  // Those that have been read, by their paths.
  std::set<NodeId> begun_here_;
  std::map<NodeId, SurveySummary> summaries_;
  std::map<NodeId, Disks> first_disks_;
  bool has_guests_ = false;
};

}  // namespace tocsin::snapshot::files
