#include "snapshot/tracer/families/open_file_index.hpp"

#include <fcntl.h>

#include "snapshot/family/survey.hpp"
#include "snapshot/image/proc.hpp"

namespace tocsin::snapshot::family {
namespace {

void for_each_other_process(const auto& visit) {
  const pid_t own = ::getpid();
  image::NumberReader pids("/proc");
  while (const auto pid = pids.next()) {
    if (*pid != own) visit(*pid);
  }
}

std::multimap<image::Inode, pid_t> list_mappers() {
  std::multimap<image::Inode, pid_t> mappers;
  for_each_other_process([&](pid_t pid) {
    image::for_each_shared_mapping(pid, [&](image::Inode inode) { mappers.emplace(inode, pid); });
  });
  return mappers;
}

}  // namespace

OpenFileIndex::OpenFileIndex() {
  for_each_other_process([this](pid_t pid) {
    image::for_each_open_file(pid, [&](int descriptor, std::string_view path) {
      if (path.starts_with('/'))
        by_path_hash_.emplace(image::HolderQuery::hash_of(path), Holding{pid, descriptor});
    });
  });
}

std::vector<pid_t> OpenFileIndex::holders_of(const image::HolderQuery& file) {
  std::vector<pid_t> holders;
  const auto [first, last] = by_path_hash_.equal_range(file.path_hash);
  for (auto each = first; each != last; ++each) {
    Holding& holding = each->second;
    if (!holding.inode) holding.inode = image::inode_behind(holding.pid, holding.descriptor);
    if (holding.inode == file.inode) holders.push_back(holding.pid);
  }
  if (!file.counts_mappings) return holders;
  if (!mappers_) mappers_ = list_mappers();
  for (auto [each, end] = mappers_->equal_range(file.inode); each != end; ++each)
    holders.push_back(each->second);
  return holders;
}

bool OpenFileIndex::is_open_for_writing(const image::HolderQuery& file, pid_t process) const {
  const auto [first, last] = by_path_hash_.equal_range(file.path_hash);
  return std::any_of(first, last, [&](const auto& entry) {
    const auto& [pid, descriptor, inode] = entry.second;
    return pid == process && inode == file.inode &&
           (flags_of(pid, descriptor) & O_ACCMODE) != O_RDONLY;
  });
}

}  // namespace tocsin::snapshot::family
