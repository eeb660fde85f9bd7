// NFS and its like keep pages and sizes on each node, and check them only when a file is opened. A
// node may then read old bytes, or write them back with the rest of a page. MPI's rules of
// consistency allow neither, so such a file is written through, and its cache dropped before reads.
#pragma once

#include <cstdint>
#include <string>

namespace tocsin::io {

// False only for the file systems that are known to show every write to every reader at once. The
// file need not exist yet.
[[nodiscard]] bool may_cache_old_bytes(const std::string& path);

// Makes this node forget the names on the way to `path` that another has changed.
void revalidate_names(const std::string& path);
// The file's inode number, if it is on NFS, whose clients all see the same. Otherwise zero.
[[nodiscard]] std::uint64_t inode_on_server(int file);

// For an open file that this process may now see through another mount. Returns whether that may
// cache old bytes, and if so opens it again, under the same number, to write through. Throws Error.
[[nodiscard]] bool write_through_if_cached(int file);

// Makes this node ask the server again for the file's size and contents.
void drop_client_cache(int file);
// That spares a page which another process of this node is using. So while this object lives, the
// reads of a file on NFS go past the cache. No checkpoint may be taken meanwhile.
class ReadsFromServer {
 public:
  explicit ReadsFromServer(int file);
  ReadsFromServer(const ReadsFromServer&) = delete;
  ReadsFromServer& operator=(const ReadsFromServer&) = delete;
  ~ReadsFromServer();

 private:
  int file_;
  int flags_;
  bool is_switched_;
};

// As `drop_client_cache`, for the size alone, even where the server is asked only when a file is
// opened. That costs more, so it is for when the end of the file matters. It does nothing if
// nothing is cached.
void revalidate_size(int file);

// Whether an fcntl lock on the file may fail to exclude other nodes. This takes no lock to find
// out, since that hangs where NFS's lock manager cannot be reached.
[[nodiscard]] bool may_keep_locks_local(int file);

}  // namespace tocsin::io
