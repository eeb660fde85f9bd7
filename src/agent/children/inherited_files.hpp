#pragma once

#include <sys/stat.h>

#include <atomic>
#include <span>
#include <vector>

#include "agent/children/shared_descriptions.hpp"
#include "base/mapping.hpp"

namespace tocsin::agent {

// The regular files that mpiexec was started with, as by `3<input`. The ranks of a machine have one
// offset in each, which has to go back with them. But it is also that of mpiexec's caller, who may
// be the only one to use it, and nothing tells who has moved it.
//
//   The file is                      After a fault
//   read, or overwritten in place    The job goes on with an offset of its own. The caller gets
//                                    that at the end, if the job has moved it or it is ahead.
//   written at its end               The offset stays the caller's, since both may write. It goes
//                                    back only if what was added has been undone.
//
// Each call may block, and throws Error.
class InheritedFiles {
 public:
  // Make it before the agents are forked.
  InheritedFiles(std::span<const int> descriptors, bool is_protected);

  [[nodiscard]] bool is_empty() const { return files_.empty(); }
  [[nodiscard]] const SharedDescriptions& shared() const { return shared_; }

  // Each agent calls this before it starts any process again. For a restart, which undoes no
  // output, it also rewinds the inputs.
  void renew(Generation generation) const;
  // For a rollback to the start, once the files are undone and while no rank runs on any node.
  void rewind() const;
  // Once this node's processes are restored, and before any runs on any node.
  void note_restored() const;
  // For the supervisor, once the agents have ended.
  void hand_back() const;

 private:
  // Of the job's own offset. All agents and the supervisor share it.
  struct Use {
    std::atomic<off_t> given = -1;  // With which the ranks went on. Negative until that is known.
    std::atomic<bool> has_moved = false;

    void note(off_t reached) {
      if (given >= 0 && reached != given) has_moved = true;
    }
  };

  struct File {
    std::vector<int> numbers;  // Several after `4<&3`.
    struct stat status {};
    int flags = 0;
    off_t offset = 0;
    Use* use = nullptr;

    [[nodiscard]] int descriptor() const { return numbers.front(); }
    [[nodiscard]] std::string key() const { return std::to_string(descriptor()); }
    [[nodiscard]] bool is_read_only() const;
    [[nodiscard]] bool is_written_at_end() const;
    [[nodiscard]] bool is_input() const;
  };

  void renew(const File& file, Generation generation) const;

  bool is_protected_;
  mutable bool is_renewed_ = false;  // In this agent. Until then the offsets are the caller's.
  Mapping uses_;
  std::vector<File> files_;
  SharedDescriptions shared_;
};

}  // namespace tocsin::agent
