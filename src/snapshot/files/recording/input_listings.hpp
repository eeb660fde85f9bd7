// A job that takes its inputs from a listing, as of inputs/*.nc, must not resume once the user has
// added one. But nothing tells which names a program was after, and most listings choose no input.
// So a resume names every new entry, but is refused only for one that looks like an input:
//
//   The folder                                A new name counts if
//   is the working folder or above it, or     the job has read all the old files of its extension,
//   holds outputs or Python modules, or       and it fits their names: part3.nc after part1.nc, or
//   is open to all, as /tmp is, or was only   c.nc after a.nc and b.nc
//   passed in a walk, as by du
//   is any other                              an old name has its extension, or there was none
//
// Beside folders, a name with no extension has to differ from an old one only in its digits, or
// hold a file like one that was read there.
//
// Hidden names, logs, modules and libraries never count. Neither does a folder that the job polls,
// or one that it has listed to clear it, as by `rm -f results/case2_*`, and has read nothing in.
#pragma once

#include <sys/types.h>

#include <map>
#include <set>
#include <span>

#include "snapshot/files/recording/jobs_entries.hpp"
#include "snapshot/files/recording/lookup.hpp"
#include "snapshot/files/recording/node_record.hpp"

namespace tocsin::snapshot::files {

// The folders that this host's logical nodes have listed.
class InputListings {
 public:
  void on_test(const Lookup& lookup);
  // `rank` is the first process of the rank that the caller belongs to.
  void on_listing(const Lookup& lookup, NodeId node, pid_t rank);
  void on_discard(const Lookup& lookup, NodeId node, pid_t rank);
  // Whether the node has listed it on both sides of a checkpoint.
  [[nodiscard]] bool is_polled(const std::string& folder, NodeId node) const;

  // Fixes what `save` will give, while the processes are parked for a checkpoint.
  void cut();
  void save(NodeRecord& record) const;  // `record` has its inputs already.
  void restore(std::span<const NodeRecord> records);

 private:
  struct Entry {
    InputListing listing;
    std::map<pid_t, int> counts;  // By rank, since the last checkpoint.
    bool is_cleared = false;  // A rank has gone on from the last listing to remove a name there.
  };
  struct Call {
    std::string folder;
    NodeId node{};
    pid_t rank = 0;
    std::vector<std::string> names;
    bool may_be_of_import = false;
  };

  void add(const Call& call);

  std::map<std::pair<std::string, NodeId>, Entry> entries_;
  std::map<pid_t, std::string> last_tested_;  // By thread.
  std::map<pid_t, Call> unsure_;              // Likewise. These may yet turn out to be imports.
  std::map<NodeId, std::vector<Entry>> at_cut_;
};

// The paths of the entries that the listing lacks, and that the job has not made.
[[nodiscard]] std::vector<std::string> find_new_entries(const InputListing& listing,
                                                        const JobsEntries& own);
// Those of them that count. The job has `read` those files, and `listed` those
// folders.
[[nodiscard]] std::vector<std::string> find_new_inputs(const InputListing& listing,
                                                       const JobsEntries& own,
                                                       const std::set<std::string>& read,
                                                       const std::set<std::string>& listed);

}  // namespace tocsin::snapshot::files
