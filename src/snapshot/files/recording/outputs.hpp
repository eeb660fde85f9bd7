#pragma once

#include <functional>
#include <map>
#include <set>

#include "snapshot/files/recording/carried_files.hpp"
#include "snapshot/files/recording/output_states.hpp"
#include "snapshot/files/recording/unsynced.hpp"

namespace tocsin::snapshot::files {

// Where this node has changed files: what a checkpoint has to sync, what it stands on, and what
// would be lost with the node's own disk.
class Outputs {
 public:
  Outputs(const Journals& journals, const Settings& settings, const CarriedFiles& carried)
      : journals_(journals),
        durable_(settings.durable),
        states_(journals, settings),
        carried_(carried) {}

  // These three come in this order for a call that has yet to run. The first throws Error if it
  // must not.
  void before_recording(const change::Change& change);
  void on_change(const Journal& journal, const std::string& path);
  // Returns the file that the change removes for good, if `on_removed` has to hear of its success.
  [[nodiscard]] std::optional<FileId> after_recording(const change::Change& change,
                                                      const std::function<pid_t()>& find_family);
  void on_removed(FileId file) { unsynced_.drop(file); }
  // Files that are not rolled back must outlast a loss of power all the same.
  [[nodiscard]] bool is_only_synced(const std::string& path) const;
  void sync_if_ignored(const std::string& path);

  [[nodiscard]] bool is_durable() const { return durable_; }
  // Only a durable journal needs these two. The first is what has changed since the last call.
  [[nodiscard]] Unsynced take_unsynced() { return std::exchange(unsynced_, {}); }
  [[nodiscard]] OutputStates& states() { return states_; }
  // As OutputStates::restore. Those files would be lost with this node's disk too.
  [[nodiscard]] std::vector<std::string> restore(const Refresh& refresh, std::uint64_t version,
                                                 std::span<const image::Renewal> renewals,
                                                 Journals& journals);

  // Names each journal that this node has used, and a file that it has written there and that the
  // checkpoint does not carry.
  [[nodiscard]] Bytes manifest(const std::string& writer);
  // Follows the manifest of a version. A rollback to that may bring back what has gone by then.
  void note_version(std::uint64_t version);
  void forget_before(std::uint64_t version);

 private:
  struct Samples {
    std::string named;  // In the last manifest, which so changes seldom.
    std::set<std::string> others;
    std::size_t room = 64;  // For those, before the ones that have gone are taken out.
    OutputPages packed;     // The older ones, when there are many. These states have only a path.
    std::uint64_t version = 0;  // The last that has been noted.
    // Those that have been taken out, each with the last version that may have had it.
    std::map<std::string, std::uint64_t> gone;
    // Stands for all that other hosts wrote there, before their ranks came here.
    std::string inherited;

    void drop(std::set<std::string>::iterator path);
    // Empty if nothing is left.
    [[nodiscard]] std::string find_file(const CarriedFiles& carried);
  };

  void add_sample(const std::string& journal, const std::string& path);
  void on_rename(const std::string& from, const std::string& to);
  void on_moved(const std::string& from, const std::string& to);

  const Journals& journals_;
  bool durable_;
  Unsynced unsynced_;
  std::vector<std::string> changed_;  // By the call that is being recorded.
  OutputStates states_;
  const CarriedFiles& carried_;
  std::map<std::string, Samples> samples_;  // By journal.
};

// Opens the journals that another node's manifest names. If one cannot be reached from this host,
// returns a file that the other has written there.
[[nodiscard]] std::optional<std::string> open_journals_of(ByteView manifest, Journals& journals);
// The same, but throws Error for such a file.
void take_over(ByteView manifest, Journals& journals);

// A file in this node's own manifest that `leaver` can reach, and one of `others`
// cannot. They must have opened the journals that they can reach. Throws Error.
[[nodiscard]] std::optional<std::string> find_out_of_reach(ByteView manifest, Journals& journals,
                                                           JobId job,
                                                           std::span<const NodeId> others,
                                                           NodeId leaver);

}  // namespace tocsin::snapshot::files
