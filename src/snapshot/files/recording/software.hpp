#pragma once

#include "snapshot/files/recording/read_log.hpp"
#include "snapshot/files/recording/staged_entries.hpp"

namespace tocsin::snapshot::files {

// Notes the software that each logical node runs from its host's own disks, wherever that lies. A
// node that has moved must find the same under each of those paths. What the job itself has made is
// left out, and so are the scripts and modules that inputs.hpp proves.
class Software {
 public:
  Software(const Residents& residents, const Exemptions& exemptions, const OwnedPaths& owned,
           const StagedEntries& staged, ReadLog& log)
      : residents_(residents), exemptions_(exemptions), owned_(owned), staged_(staged), log_(log) {}

  // Before `node` opens or runs the real path `file`. Throws Error if it had another there.
  void before_use(const std::string& file, const std::function<std::string()>& as_given,
                  NodeId node, std::uint64_t version);
  // Takes what a lost host has noted since the checkpoint.
  void adopt(std::span<const ReadLog::Note> notes, NodeId node);
  void save(NodeRecord& record);
  void restore(const NodeRecord& record);

 private:
  struct Entry {
    UsedSoftware used;
    std::int64_t came_ns = 0;  // Of the file on this host. Zero until that has been read.
    bool is_logged = false;    // Since the last restore.
  };

  [[nodiscard]] UsedSoftware describe(const std::string& path, const StagedEntry& here, int file);

  const Residents& residents_;
  const Exemptions& exemptions_;
  const OwnedPaths& owned_;
  const StagedEntries& staged_;
  ReadLog& log_;
  std::map<NodeId, std::map<std::string, Entry>> entries_;
  std::uint64_t bytes_read_ = 0;
};

}  // namespace tocsin::snapshot::files
