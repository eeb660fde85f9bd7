#include "snapshot/image/true_name.hpp"

#include <fcntl.h>
#include <sys/vfs.h>
#include <unistd.h>

#include "snapshot/image/proc.hpp"
#include "snapshot/image/raw.hpp"

namespace tocsin::image {
namespace {

bool is_on_fuse(int descriptor) {
  constexpr long fuse_magic = 0x65735546;
  struct statfs disk {};
  return raw::fstatfs(descriptor, &disk) == 0 && disk.f_type == fuse_magic;
}

bool leads_to(const char* path, const struct stat& status) {
  struct stat named {};
  return raw::stat(path, &named) == 0 && named.st_ino == status.st_ino;
}

// An empty query, which the tracer comes to once it has ended what it is doing.
void await_tracer() { std::ignore = raw::write(NameQuery::address, nullptr, sizeof(NameQuery)); }

}  // namespace

// FUSE answers fstat by the file's name, and a seek from the end by the open file. This seek fails,
// so it moves nothing, but leaves the answer in the cache. Any look-up of the name overwrites that,
// so of two inodes the open file's is the one that the name does not lead to afterwards.
int true_status(int descriptor, struct stat& status) {
  constexpr int tries_max = 3;
  if (raw::fstat(descriptor, &status) < 0) return -1;
  if (!S_ISREG(status.st_mode) || !is_on_fuse(descriptor)) return 0;
  for (int tries = 0; tries < tries_max; ++tries) {
    if (tries > 0) await_tracer();  // Its cut looks the name up, and can spoil only one try so.
    struct statx cached {};
    raw::lseek(descriptor, -INT64_MAX, SEEK_END);
    if (raw::statx(descriptor, "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_BASIC_STATS, &cached) <
        0)
      break;
    if (cached.stx_ino == status.st_ino) continue;
    struct stat named {};
    if (raw::fstat(descriptor, &named) == 0 && named.st_ino == cached.stx_ino) break;
    status.st_ino = cached.stx_ino;
    status.st_nlink = cached.stx_nlink;
    status.st_size = static_cast<off_t>(cached.stx_size);
    break;
  }
  // If every try was overtaken, the tracer knows what the descriptor was opened on.
  NameQuery query{.descriptor = descriptor, .inode = status.st_ino, .links = status.st_nlink};
  std::ignore = raw::write(NameQuery::address, &query, sizeof query);
  if (query.inode == status.st_ino) return 0;
  errno = ESTALE;
  return query.answer == NameQuery::Answer::found ? raw::stat(query.path.data(), &status) : -1;
}

NameQuery::Answer find_true_name(int descriptor, const struct stat& status, std::string_view& path,
                                 NameQuery& query) {
  using enum NameQuery::Answer;
  query = {.descriptor = descriptor, .inode = status.st_ino, .links = status.st_nlink};
  std::ignore = raw::write(NameQuery::address, &query, sizeof query);
  if (query.answer == found) path = query.path.data();
  if (query.answer != unchanged) return query.answer;
  return path.ends_with(deleted_suffix) && !leads_to(path.data(), status) ? nameless : unchanged;
}

bool find_name_of_mapped(std::uint64_t inode, std::string_view& path, NameQuery& query) {
  query = {.descriptor = -1, .inode = inode};
  path.copy(query.path.data(), query.path.size() - 1);
  std::ignore = raw::write(NameQuery::address, &query, sizeof query);
  if (query.answer == NameQuery::Answer::found) path = query.path.data();
  return query.answer == NameQuery::Answer::found;
}

}  // namespace tocsin::image
