// The job may remove one name of a file whose others are far away, as in an archive. The journal
// then keeps a copy, since programs would count a link. To bring the name back as the same file,
// the undo has to find one of those others.
#pragma once

#include <map>
#include <set>

#include "snapshot/files/undo/history.hpp"

namespace tocsin::snapshot::files {

class DistantNames {
 public:
  explicit DistantNames(const History& history) : history_(history) {}

  // For a removal that is about to be undone, with a spare copy and no other name in its record.
  // Returns a name of the same file, or empty if the copy will do. Throws Error if it will not,
  // since the job's writes have to be undone on the original.
  // `file` is the removed one, or the one that the undo has made in its place.
  [[nodiscard]] std::optional<std::string> find(const History::Step& step, const Removed& removed,
                                                FileKey file);

 private:
  void read_records();

  const History& history_;
  std::multimap<std::uint64_t, std::string> recorded_;  // The names in the records, by inode.
  // One search serves for all these inodes, since the job may have removed a whole tree of links.
  std::set<std::uint64_t> wanted_;
  std::optional<std::map<std::uint64_t, std::string>> found_;
};

}  // namespace tocsin::snapshot::files
