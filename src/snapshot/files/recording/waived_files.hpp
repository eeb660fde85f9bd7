// --same-files and --protect-ignore hold for the job that is given them. A later job of the run may
// lack them, and would take a file with no note for one that the run has never used. So each
// checkpoint notes such files as closed inputs, with the edition that they have at its cut. A job
// that has the flag too drops those notes (input_checks.hpp), and any other compares them.
#pragma once

#include <map>
#include <span>

#include "snapshot/files/recording/changes.hpp"
#include "snapshot/files/recording/exemptions.hpp"
#include "snapshot/files/recording/node_record.hpp"

namespace tocsin::snapshot::files {

// Only for a job with --checkpoint-dir.
class WaivedFiles {
 public:
  explicit WaivedFiles(const Exemptions& exemptions) : exemptions_(exemptions) {}

  void before(const change::Change& change, NodeId node);
  // Takes up the notes of a checkpoint that is being restored.
  void adopt(std::span<const NodeRecord> records);
  // Looks at the files that have been used or adopted since the last cut, and adds all notes.
  void save(std::span<const HeldFile> held, std::span<NodeRecord> records);

 private:
  using Key = std::pair<std::string, NodeId>;

  void add(const std::string& path, NodeId node);

  const Exemptions& exemptions_;
  std::map<Key, image::FileEdition> editions_;
  std::set<Key> due_;
};

}  // namespace tocsin::snapshot::files
