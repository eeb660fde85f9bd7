#include "snapshot/tracer/families/open_file_index.hpp"

#include "snapshot/image/proc.hpp"

namespace tocsin::snapshot::family {

OpenFileIndex::OpenFileIndex() {
  const pid_t own = ::getpid();
  image::NumberReader pids("/proc");
  while (const auto pid = pids.next()) {
    if (*pid == own) continue;
    image::for_each_open_file(*pid, [&](int descriptor, std::string_view path) {
      if (path.starts_with('/'))
        by_path_hash_.emplace(image::HolderQuery::hash_of(path), Holding{*pid, descriptor});
    });
  }
}

std::vector<pid_t> OpenFileIndex::holders_of(const image::HolderQuery& file) {
  std::vector<pid_t> holders;
  const auto [first, last] = by_path_hash_.equal_range(file.path_hash);
  for (auto each = first; each != last; ++each) {
    Holding& holding = each->second;
    if (!holding.inode) holding.inode = image::inode_behind(holding.pid, holding.descriptor);
    if (holding.inode == file.inode) holders.push_back(holding.pid);
  }
  return holders;
}

}  // namespace tocsin::snapshot::family
