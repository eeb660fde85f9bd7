// A write to a file server succeeds into the client's cache. If the server refuses it later, the
// client drops it, and says so only at a `close` or an `fsync` that the program may not check, or
// that a rollback takes away. So the tracer syncs such files itself, through a descriptor that it
// has opened before the write, and asks for a rollback if that fails.
#pragma once

#include <map>

#include "base/time.hpp"
#include "snapshot/files/file_system.hpp"
#include "snapshot/files/room.hpp"

namespace tocsin::snapshot::files {

// False for the kernel's files, and for those that a rank writes its image to. A `file` is as in
// changes.hpp.
[[nodiscard]] bool is_programs_file(const std::string& file);

// For a `file` that has given ESTALE: false if it has been removed, so that no write to it matters.
[[nodiscard]] bool may_have_lost_writes(const std::string& file);

// For a `file` that the tracer has just failed to examine, before a change. If a missing export has
// caused that, the change must not go ahead unwatched: this asks for a rollback, and throws
// LookupError.
void fail_call_if_stale(const std::string& file);

// Calls `sync`, which syncs `file`, and returns what has lost writes to it, if anything. A missing
// export is back by then. Throws Error.
[[nodiscard]] std::optional<Outage> find_loss(const std::string& file,
                                              const std::function<void()>& sync);

// Before Linux 5.2, NFS reports a refused write-back only to the descriptor that has written, so
// that sync finds nothing. See tracer/writer_syncs.hpp.
[[nodiscard]] bool hides_refused_writes();

// Syncs the files that have no bursts (contents.hpp), since they are ignored or have no name.
// Members throw Error.
class UnrecordedWrites {
 public:
  enum class Way : bool { call, mapping };

  // `status` is that of `file`, which is regular.
  void before_write(const std::string& file, const Status& status, Way way);
  [[nodiscard]] bool is_empty() const { return files_.empty(); }
  [[nodiscard]] bool holds(FileId id) const { return files_.contains(id); }
  [[nodiscard]] bool is_mapped(FileId id) const { return holds(id) && files_.at(id).is_mapped; }

  // Each of these syncs and closes some files.
  void let_go_of(FileId id);
  void let_go_of_idle(Instant since);
  // Syncs all, and closes those that are not mapped.
  void flush();
  // Those that remain after that.
  [[nodiscard]] std::map<FileId, Descriptor> take_mapped();

 private:
  struct File {
    Descriptor opened;
    Instant last_write;
    bool is_mapped = false;
  };

  static void sync(const File& file);

  std::map<FileId, File> files_;
};

}  // namespace tocsin::snapshot::files
