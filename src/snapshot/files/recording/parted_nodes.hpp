#pragma once

#include "snapshot/files/recording/changes.hpp"
#include "snapshot/files/recording/exemptions.hpp"
#include "snapshot/files/recording/residents.hpp"

namespace tocsin::snapshot::files {

// Logical nodes that began on one host may pass files through its disk. Once they run on different
// hosts they are *parted*, and one would simply not find what the other has written.
//
// So at each restore a node lists its local paths in the home journal, as
// parted.JOB-MACHINE/ROUND.NODE.HOST, beside its first disks in first.NODE. While it is parted it
// keeps that list up to date, and may not open a path in the others' lists. A full disk may leave a
// list short.
class PartedNodes {
 public:
  PartedNodes(const Journal& home, const Residents& residents, const Exemptions& exemptions,
              JobId job, NodeId host)
      : home_(home), residents_(residents), exemptions_(exemptions), job_(job), host_(host) {}

  // On every host, before any rank runs. `round` is that of the undo.
  void restore(std::span<const NodeRecord> records, std::uint64_t round);
  // For each call of `node` that has yet to run. Throws Error if it must not.
  void before(const change::Change& change, NodeId node);

 private:
  struct Sibling {
    std::string list;
    Disks disks;
    Disks first_disks;
    std::uint64_t read_size = 0;
    std::set<std::string> paths;

    void catch_up();
  };
  struct Resident {
    std::string list;
    Disks first_disks;
    std::optional<std::vector<Sibling>> siblings;  // Those on other hosts, once they are known.
  };

  [[nodiscard]] std::vector<Sibling> find_siblings(const Resident& resident) const;
  // Whether the two began on one disk at `path`, and now have different ones.
  [[nodiscard]] bool are_parted_at(const std::string& path, const Resident& resident,
                                   const Sibling& sibling) const;
  void check_open(const change::Open& open, Resident& resident) const;

  const Journal& home_;
  const Residents& residents_;
  const Exemptions& exemptions_;
  JobId job_;
  NodeId host_;
  std::uint64_t round_ = 0;
  std::map<NodeId, Resident> by_node_;
};

}  // namespace tocsin::snapshot::files
