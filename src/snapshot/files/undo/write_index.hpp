#pragma once

#include <functional>
#include <map>

#include "snapshot/files/extents.hpp"
#include "snapshot/files/journal/records.hpp"

namespace tocsin::snapshot::files {

struct IndexedWrite {
  const Written* write = nullptr;
  std::size_t log = 0;
};

// All nodes' writes to one file, by place and time. Nodes that take turns at a block save it at
// each turn, and to compare each of those saves with all writes would take quadratic time.
class WriteIndex {
 public:
  using Filter = std::function<bool(const IndexedWrite&)>;

  // `writes` has to outlive this object.
  void add(std::size_t log, const std::vector<Written>& writes);
  [[nodiscard]] const Extents& written_by(std::size_t log) { return written_[log]; }
  // The range of the first write to `blocks` after that time. Empty if there is none.
  [[nodiscard]] Extent first_after(Extent blocks, std::int64_t time_ns);
  // The few writes to `blocks` that are nearest to that time.
  [[nodiscard]] std::vector<const Written*> around(Extent blocks, std::int64_t time_ns,
                                                   const Filter& filter);
  // Replaces those by all. False, with no change, once such searches have taken too long.
  [[nodiscard]] bool widen(std::vector<const Written*>& writes, Extent blocks,
                           const Filter& filter);

 private:
  [[nodiscard]] std::vector<const Written*> find(Extent blocks, std::int64_t time_ns,
                                                 std::ptrdiff_t reach, const Filter& filter);

  // By the number of a chunk of the file, and oldest first. Holes have a list of their own.
  std::map<std::uint64_t, std::vector<IndexedWrite>> lists_;
  bool is_sorted_ = false;
  std::map<std::size_t, Extents> written_;  // By log.
  std::int64_t budget_ = 1 << 20;           // The writes that `widen` may yet give.
};

}  // namespace tocsin::snapshot::files
