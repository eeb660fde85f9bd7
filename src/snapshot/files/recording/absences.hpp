#pragma once

#include <sys/types.h>

#include <map>
#include <set>
#include <span>

#include "base/time.hpp"
#include "snapshot/files/recording/lookup.hpp"
#include "snapshot/files/recording/node_record.hpp"

namespace tocsin::snapshot::files {

// The paths at which this host's logical nodes have looked for a file and found none. A program
// that misses an optional input takes its default, so a resume must not go on once the user has
// added that input (input_checks.hpp).
//
// A path that the program polls is left out, since the program will see the file when it comes, as
// with a STOP file. It counts as polled if either of these holds:
//
//   - The node has looked for it both before and after some checkpoint.
//   - One rank has looked for it twice by the same system call, since the previous checkpoint.
//     Two different calls show nothing: one Fortran INQUIRE makes a `stat` and an `access`.
class Absences {
 public:
  // `rank` is the first process of the rank that the caller belongs to.
  void on_missing(const Lookup& lookup, NodeId node, pid_t rank);
  // The same for an exempt path, which only shows what the rank is waiting for.
  void on_missing_exempt(const Lookup& lookup, pid_t rank);
  // For every look-up, since a search may end at an exempt file.
  void note_name(const std::string& path);
  // For a file that some process of the job has found, or is making.
  void forget(const std::string& path);
  // For a file that the job writes: its compressed form is a result too. OpenFOAM looks for that.
  void forget_compressed(const std::string& path);
  [[nodiscard]] bool contains(const std::string& path, NodeId node) const {
    return entries_.contains({path, node});
  }

  // Fixes what `save` will give, while the processes are parked for a checkpoint.
  void cut();
  void save(NodeRecord& record) const;
  void restore(std::span<const NodeRecord> records);

 private:
  struct Entry {
    std::set<std::pair<pid_t, long>> callers;  // Ranks and system calls, since the last checkpoint.
    bool is_repeated = false;                  // By one of those.
    bool is_from_earlier_version = false;
    bool spans_versions = false;
    bool was_opened = true;
    std::string real;
  };
  // Those of one rank, since the last checkpoint and since it last waited for a file.
  struct Misses {
    std::pair<std::string, long> last;  // Its path and system call.
    std::map<std::string, Instant> times;
  };
  struct Name {
    std::string first_missed_at;
    bool is_of_search = false;
  };

  std::map<std::pair<std::string, NodeId>, Entry> entries_;
  std::map<std::string, Name, std::less<>> names_;
  std::map<pid_t, Misses> misses_;  // By rank.
  std::map<NodeId, std::vector<Absence>> at_cut_;
};

}  // namespace tocsin::snapshot::files
