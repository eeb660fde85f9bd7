// A long job has hundreds of thousands of closed outputs, and few of them ever change again. So
// their states are kept in compressed *pages*, which a checkpoint stores just as they are. A page
// never changes. To change a state, its whole page is taken out, and packed again at the next cut.
// See journal/closed-outputs.md.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>

#include "snapshot/files/messages.hpp"
#include "snapshot/files/recording/block_checksums.hpp"

namespace tocsin::snapshot::files {

// How a checkpoint left one file that the job has written.
struct OutputState {
  enum class Use : std::uint8_t {
    closed,
    appending,
    writing,
    changed,  // It is closed, and was found changed when the job resumed. This is its old state.
    removed,  // The job has removed or renamed it, or this folder. Older states of it are void.
  };

  std::string path;
  std::string journal;
  std::string writer;
  Use use = Use::closed;
  Stamp stamp;
  Attributes attributes;
  BlockChecksums checksums;  // Of the blocks that this writer has read.
  // The logical nodes that have used it. A host that has taken over another's ranks saves one list,
  // and they may be apart again when the job resumes. Empty stands for all of that host's.
  std::vector<NodeId> nodes;
  // The checkpoint at which it was last looked at. Another host may have a newer state of the file.
  std::uint64_t version = 0;
  bool was_gone = false;  // For `changed`: there was no file at all.
  // A file that still has this inode and ctime need not be read.
  std::uint64_t inode = 0;
  std::int64_t changed_ns = 0;
  bool is_written = false;  // Otherwise this writer has changed only its names or attributes.
  // Not stored. In a restore: the checksums of all of the file's writers.
  std::shared_ptr<const BlockChecksums> all_checksums;

  [[nodiscard]] bool is_open() const { return use == Use::appending || use == Use::writing; }
  static auto fields(auto& self) {
    return std::tie(self.path, self.journal, self.writer, self.use, self.stamp, self.attributes,
                    self.checksums, self.nodes, self.version, self.was_gone, self.inode,
                    self.changed_ns, self.is_written);
  }
};

// The hash by which a state is found: of its path, of its inode, or of any folder above it.
using OutputKey = std::uint64_t;
[[nodiscard]] OutputKey key_of_path(std::string_view path);
[[nodiscard]] OutputKey key_of_inode(std::uint64_t inode);
[[nodiscard]] OutputKey key_below(const std::string& folder);

class OutputPages {
 public:
  using States = std::vector<OutputState>;
  using Page = std::shared_ptr<const Bytes>;

  // Throws Error if the page is damaged.
  [[nodiscard]] static States unpack(ByteView page);

  [[nodiscard]] bool is_empty() const { return pages_.empty(); }
  void add(States states);
  // The states that have one of the keys, for their path or for their inode.
  [[nodiscard]] States find(const std::set<OutputKey>& keys) const;
  // These take out whole pages.
  [[nodiscard]] States take_one() { return is_empty() ? States() : remove(pages_.begin()->first); }
  [[nodiscard]] States take(OutputKey key);
  [[nodiscard]] States take_if_any(const std::function<bool(const OutputState&)>& is_due);
  // Drops all pages but the `wanted` ones, and returns those of them that it lacks.
  [[nodiscard]] std::vector<ByteView> keep_only(const std::vector<Bytes>& wanted);

  void append_to(std::vector<Page>& pages) const;
  void for_each(const std::function<void(const OutputState&)>& visit) const;

 private:
  [[nodiscard]] std::set<std::uint32_t> numbers_with(const std::set<OutputKey>& keys) const;
  States remove(std::uint32_t number);

  std::map<std::uint32_t, Page> pages_;
  // A hash table with eight bytes for an entry: the high half of a key, and a page that has it.
  std::map<std::size_t, std::vector<std::pair<std::uint32_t, std::uint32_t>>> buckets_;
  std::uint32_t last_number_ = 0;
};

}  // namespace tocsin::snapshot::files
