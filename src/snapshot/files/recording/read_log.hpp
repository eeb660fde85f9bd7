#pragma once

#include <map>
#include <variant>

#include "snapshot/files/journal/journal.hpp"
#include "snapshot/files/recording/node_record.hpp"

namespace tocsin::snapshot::files {

// The inputs that each logical node has opened since a checkpoint, in the home journal as
// reads.JOB-NODE/VERSION. If its host is lost, the host that takes the node over compares them.
//
// A note is sent to the file server at once, but the open does not wait for it, nor for room on a
// full disk. A rollback that lacks a note ends as if the host had been lost just before that open.
class ReadLog {
 public:
  using Subject = std::variant<Input, Alias, UsedSoftware>;

  struct Note {
    NodeId host{};  // On whose disks the path was looked up.
    Subject subject;
    bool is_own = false;  // The node has made that file, on a local disk.

    static auto fields(auto& self) { return std::tie(self.host, self.subject, self.is_own); }
  };

  ReadLog(const Journal& home, JobId job, NodeId host) : home_(home), job_(job), host_(host) {}

  void append(NodeId node, std::uint64_t version, Subject subject, bool is_own = false);
  // At the end of each version. A file server cannot remove a file that is open.
  void close() { files_.clear(); }

  // What other hosts have noted for `node` after checkpoint `version`, oldest first. Throws Error.
  [[nodiscard]] std::vector<Note> read_foreign(NodeId node, std::uint64_t version) const;
  // It may run on another thread.
  void remove_before(NodeId node, std::uint64_t version) const;
  // At a rollback to `version`. The older notes stay, since the job may yet go back further.
  void remove_after(NodeId node, std::uint64_t version) const;

 private:
  [[nodiscard]] std::string folder_of(NodeId node) const;
  // The paths of the node's files, by version.
  [[nodiscard]] std::map<std::uint64_t, std::string> files_of(NodeId node) const;

  const Journal& home_;
  JobId job_;
  NodeId host_;
  std::map<NodeId, Descriptor> files_;
};

}  // namespace tocsin::snapshot::files
