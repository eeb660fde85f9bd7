#pragma once

#include <sys/types.h>

#include <atomic>
#include <span>

#include "base/descriptor.hpp"
#include "base/mapping.hpp"
#include "snapshot/files/file_system.hpp"
#include "snapshot/image/offset_use.hpp"

namespace tocsin::snapshot::files {

// What the ranks of a machine have done with the offsets of the files that mpiexec was started
// with. The supervisor, the agents and the tracers share it in memory, so it outlives any node.
class OffsetTable {
 public:
  // Of one open file description, and of the substitutes that the job is given for it.
  struct Entry {
    int descriptor = -1;  // In each agent.
    FileId file;
    // Stamps, as in image/offset_use.hpp. The second stands for all the uses of earlier runs.
    std::atomic<std::uint64_t> last_use = image::never_used;
    std::atomic<std::uint64_t> earlier_use = image::never_used;
    std::atomic<bool> has_substitute = false;
    std::atomic<bool> has_successor = false;  // The substitute is of an undo's copy of the file.
    std::atomic<bool> is_jobs = false;  // The caller is to get the substitute's offset in the end.
    // With which the ranks went on after a fault. The offset is negative until that is known.
    std::atomic<off_t> given_offset = -1;
    std::atomic<std::uint64_t> given_use = image::never_used;

    [[nodiscard]] std::uint64_t newest_use() const {
      return last_use != image::never_used ? last_use : earlier_use;
    }
  };

  // Both throw Error.
  explicit OffsetTable(std::size_t entry_count);
  explicit OffsetTable(Descriptor existing);

  [[nodiscard]] int descriptor() const { return file_.get(); }
  [[nodiscard]] std::span<Entry> entries() const;
  [[nodiscard]] std::uint64_t next_stamp() const { return ++header().stamp; }
  // Of the writes at any such offset that have been trapped, and have not returned.
  [[nodiscard]] std::atomic<std::uint64_t>& bytes_under_way() const {
    return header().bytes_under_way;
  }

 private:
  struct Header {
    std::atomic<std::uint64_t> stamp;
    std::atomic<std::uint64_t> bytes_under_way = 0;
  };

  void map(std::size_t size);
  [[nodiscard]] Header& header() const {
    return *reinterpret_cast<Header*>(memory_.bytes().data());
  }

  Descriptor file_;
  Mapping memory_;
};

}  // namespace tocsin::snapshot::files
