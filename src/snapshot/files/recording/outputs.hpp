#pragma once

#include <map>
#include <set>

#include "snapshot/files/journal/journals.hpp"

namespace tocsin::snapshot::files {

// Where this node has changed files: what a checkpoint has to sync, and what would be lost with the
// node's own disk.
class Outputs {
 public:
  explicit Outputs(bool durable) : durable_(durable) {}

  void on_change(const Journal& journal, const std::string& path);
  // The files and folders that a durable journal needs synced, changed since the last call.
  [[nodiscard]] std::set<std::string> take_unsynced() { return std::exchange(unsynced_, {}); }
  // Names each journal that this node has used, and a file that it has written there.
  [[nodiscard]] Bytes manifest(const std::string& writer);

 private:
  struct Samples {
    std::string named;  // In the last manifest, which so changes seldom.
    std::set<std::string> others;
  };

  bool durable_;
  std::set<std::string> unsynced_;
  std::map<std::string, Samples> samples_;  // By journal.
};

// Syncs what `take_unsynced` gave. Throws Error.
void sync_outputs(const std::set<std::string>& paths);

// Opens the journals that another node's manifest names. Throws Error, naming a file, if one cannot
// be reached from this host: then it was on the other's own disk.
void take_over(ByteView manifest, Journals& journals);

}  // namespace tocsin::snapshot::files
