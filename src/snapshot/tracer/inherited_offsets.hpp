#pragma once

#include <sys/user.h>

#include <map>
#include <set>
#include <vector>

#include "snapshot/tracer/offset_table.hpp"

namespace tocsin::snapshot::files {

// The job shares the offset of a file that mpiexec was started with, as by `3<input`, with the
// caller of mpiexec, and the offset does not tell who has moved it. So each use by the job is noted
// here. Writes are trapped anyway. Reads and seeks are trapped for those descriptors' numbers, and
// for each number that a process copies one to.
class InheritedOffsets {
 public:
  InheritedOffsets(OffsetTable table, std::vector<int> trapped)
      : table_(std::move(table)), trapped_(std::move(trapped)) {}

  // For any trapped call. Throws Error if it would use an offset that has been parted.
  void on_call(pid_t thread, const user_regs_struct& call);
  // If the call is the thread's first that reads or maps such a descriptor: the file's path.
  [[nodiscard]] std::optional<std::string> file_first_read_by(pid_t thread,
                                                              const user_regs_struct& call);
  void on_gone(pid_t thread) { read_by_.erase(thread); }
  // The copy of such a descriptor that a call has made, if it needs a filter of its own. Or -1.
  [[nodiscard]] int copy_made_by(pid_t thread, const user_regs_struct& call) const;
  [[nodiscard]] bool is_inherited(pid_t thread, int descriptor) const {
    return static_cast<bool>(find(thread, descriptor));
  }
  void answer_query(pid_t thread, std::uint64_t address);
  // Forgets what the last restore has announced.
  void on_ranks_gone();

  // Call it before the write's offset is read. Returns how far the writes of all the machine's
  // ranks that are under way may yet push this one on, or nothing for any other offset.
  [[nodiscard]] std::optional<std::uint64_t> begin_write(pid_t thread, std::uint64_t size);
  void end_write(pid_t thread);

 private:
  // A description that restorers have made, since the agent has none that would do.
  struct Adopted {
    bool is_used = false;
    image::Parting parting = image::Parting::none;
  };
  struct Match {
    // Several only where kcmp is forbidden, and just the file can be compared.
    std::vector<OffsetTable::Entry*> entries;
    std::optional<FileId> adopted;

    explicit operator bool() const { return !entries.empty() || adopted; }
  };

  [[nodiscard]] Match find(pid_t thread, int descriptor) const;
  bool note_use(pid_t thread, int descriptor);
  void on_restoring(pid_t thread, const image::OffsetQuery& saved);

  OffsetTable table_;
  std::vector<int> trapped_;  // In every process.
  std::map<const OffsetTable::Entry*, image::Parting> parted_;
  std::map<FileId, Adopted> adopted_;
  std::map<pid_t, std::set<std::string>> read_by_;
  std::set<pid_t> writers_;                   // Whose latest trapped call writes at such an offset.
  std::map<pid_t, std::uint64_t> under_way_;  // Their bytes, from `begin_write` on.
};

}  // namespace tocsin::snapshot::files
