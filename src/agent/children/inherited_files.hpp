#pragma once

#include <sys/stat.h>
#include <unistd.h>

#include <memory>
#include <span>
#include <vector>

#include "agent/children/input_spool.hpp"
#include "agent/children/shared_descriptions.hpp"
#include "snapshot/tracer/offset_table.hpp"

namespace tocsin::agent {

// The kernel's lines on them, such as "lock: 1: FLOCK ADVISORY WRITE ...".
[[nodiscard]] std::vector<std::string> locks_held_by(int descriptor);

// The regular files that mpiexec was started with, as by `3<input`. The ranks of a machine have one
// offset in each, which has to go back with them. But it is also that of mpiexec's caller, who may
// be the only one to use it. So the job may get a *substitute*: the same file, opened anew.
//
// With --max-restarts, nothing sees who moves a shared offset, so the job never sets one back:
//
//   The file is                      The job
//   read, or overwritten in place    has a substitute from the start. At the end the caller
//                                    gets its offset, and the job fails if both have moved.
//   the same, but with a lock that   shares the offset, and cannot restart once that has
//   a substitute would wait for      moved.
//   written at its end               shares the offset, and a restart leaves it alone.
//
// A job with neither flag restarts only after a notice, and shares all offsets until then.
//
// Under --protect, the tracers note each use by the job:
//
//   The file is                      After a fault
//   read, or overwritten in place    The job goes on with a substitute. The caller gets its
//                                    offset at the end, if the job has used it.
//   the same, but it holds a lock    The offset stays the caller's. In a rollback it goes back
//                                    only if the job has used it since the checkpoint.
//   written at its end               Likewise, and only if what was added has been undone.
//
// If an undo has put a copy in the file's place, the job goes on in that (inherited_name.hpp).
//
// Each call may block, and throws Error.
class InheritedFiles {
 public:
  // Make it before the agents are forked.
  InheritedFiles(std::span<const int> descriptors, std::shared_ptr<const InputSpool> input,
                 bool is_protected, bool shares_at_first = false);

  [[nodiscard]] bool is_empty() const {
    return files_.empty() && input_->kind() != InputSpool::Kind::file;
  }
  [[nodiscard]] const InputSpool& input() const { return *input_; }
  [[nodiscard]] std::vector<int> descriptors() const;
  [[nodiscard]] const snapshot::files::OffsetTable& uses() const { return uses_; }

  // Each agent calls this before it starts the processes of a generation, but for a protected job's
  // first. For a restart, which undoes no output, it also rewinds the inputs.
  void renew(Generation generation) const;
  // For a start, or a rollback to it, once the files are undone and while no rank runs on any node.
  void rewind(Generation generation, const Undone& undone) const;
  // Returns the first description that a restorer on this machine has offered under `name`, or none
  // if the generation is over. If it is of an undo's copy, processes that are spawned get it too.
  [[nodiscard]] Descriptor share(const SharedDescriptions::Name& name, Descriptor offered) const;
  // Once this node's processes are restored, and before any runs on any node.
  void note_restored() const;
  // For the supervisor, once the agents have ended.
  void hand_back() const;

 private:
  using Use = snapshot::files::OffsetTable::Entry;

  struct File {
    std::vector<int> numbers;  // Several after `4<&3`.
    InheritedName name;
    struct stat status {};
    int flags = 0;
    off_t offset = 0;
    bool must_be_shared = false;  // With --max-restarts, for the sake of the caller's lock.
    Use* use = nullptr;
    mutable Descriptor set_aside;  // What this agent had before `share`, until the next `renew`.

    [[nodiscard]] int descriptor() const { return numbers.front(); }
    [[nodiscard]] std::string key() const { return std::to_string(descriptor()); }
    [[nodiscard]] std::string key_of_successor() const { return key() + " anew"; }
    [[nodiscard]] bool is_read_only() const;
    [[nodiscard]] bool is_written_at_end() const;
    [[nodiscard]] bool is_input() const;
    [[nodiscard]] std::string describe() const;
    // Empty if that is impossible, as for a file that only the caller had the right to open.
    [[nodiscard]] Descriptor open_again() const;
    [[nodiscard]] Descriptor duplicate() const;
    [[nodiscard]] Descriptor open_successor() const;
    void replace_by(const Descriptor& renewed) const;
    // Of the offset with which the ranks went on after the last fault.
    void note_if_used(off_t reached) const;
  };

  static std::vector<File> find_files(std::span<const int> descriptors);
  // These make the description that all the machine's ranks of a generation get for `file`.
  [[nodiscard]] Descriptor open_for_attempt(const File& file, Generation generation) const;
  [[nodiscard]] static Descriptor open_for_rollback(const File& file);
  void hand_back_after_attempts(const File& file, off_t reached) const;
  static void hand_back_after_rollbacks(const File& file, off_t reached);

  bool is_protected_;
  bool shares_at_first_;
  std::shared_ptr<const InputSpool> input_;
  pid_t supervisor_ = ::getpid();
  mutable bool is_renewed_ = false;  // In this agent. Until then the offsets are the caller's.
  std::vector<File> files_;
  snapshot::files::OffsetTable uses_;
  SharedDescriptions shared_;
};

}  // namespace tocsin::agent
