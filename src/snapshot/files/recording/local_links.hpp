#pragma once

#include "snapshot/files/recording/owned_paths.hpp"
#include "snapshot/files/recording/staged_entries.hpp"

namespace tocsin::snapshot::files {

// Keeps a rank from following a symbolic link on a host's own disk that is not the one it would
// have had without a move.
//
// Say that each host links /tmp/fort.10 to its own input, and that B's ranks move to A. Either may
// change that link, but each may follow it only while it has the text that it gave it, or last
// found there. Any other link has to be just like one that was staged on its first host.
class LocalLinks {
 public:
  LocalLinks(const Residents& residents, const Exemptions& exemptions, const OwnedPaths& owned,
             const StagedEntries& staged)
      : residents_(residents), exemptions_(exemptions), owned_(owned), staged_(staged) {}

  // These two are for a call of `node` that has yet to run. They throw Error if it must not.
  void before(const change::Change& change, NodeId node);
  void before_following(const std::string& path, NodeId node);

  void save(NodeRecord& record) const;
  void restore(std::span<const NodeRecord> records);

 private:
  [[nodiscard]] bool may_pass(const std::string& entry, NodeId node);
  void before_replacing(const std::string& path, NodeId node);

  const Residents& residents_;
  const Exemptions& exemptions_;
  const OwnedPaths& owned_;
  const StagedEntries& staged_;
  std::map<std::pair<std::string, NodeId>, KnownLink> known_;
};

}  // namespace tocsin::snapshot::files
