#include "snapshot/files/recording/opened_inodes.hpp"

#include <fcntl.h>
#include <linux/kcmp.h>
#include <sys/syscall.h>

#include "snapshot/files/recording/moved_files.hpp"
#include "snapshot/files/recording/other_names.hpp"
#include "snapshot/files/tracee.hpp"

namespace tocsin::snapshot::files {
namespace {

std::string link_of(pid_t thread, int descriptor) {
  return Tracee(thread, {}).descriptor(descriptor);
}

// Zero unless the descriptor is on FUSE.
std::uint64_t key_of(const std::string& link) {
  if (!may_reach_another(link)) return 0;
  const std::uint64_t generation =
      generation_of(Descriptor(::open(link.c_str(), O_PATH | O_CLOEXEC)).get(), {});
  return generation != 0 ? generation + cached_status_of(link).value_or(Status()).id.device : 0;
}

}  // namespace

OpenedInodes& opened_inodes() {
  static OpenedInodes inodes;
  return inodes;
}

std::multimap<std::uint64_t, OpenedInodes::Holder> OpenedInodes::holders_by_key() const {
  std::multimap<std::uint64_t, Holder> holders;
  for (const pid_t process : *processes_) {
    for (const std::string& link : descriptors_of(process))
      holders.emplace(key_of(link), Holder{process, std::stoi(link.substr(link.rfind('/') + 1))});
  }
  return holders;
}

void OpenedInodes::before_open(pid_t thread, const std::string& file) {
  if (is_on_fuse(file.starts_with("/proc/") ? file : parent_of(file))) openers_.insert(thread);
}

void OpenedInodes::on_returned(pid_t thread, long result) {
  if (openers_.erase(thread) == 0 || result < 0) return;
  const Holder holder{process_of(thread), result};
  const std::string link = link_of(thread, holder.second);
  const std::uint64_t key = key_of(link);
  if (key == 0) return;
  std::optional<Status> status = status_of_open_file(link);
  if (!status) status = cached_status_of(link);
  if (!status || !status->is_regular()) return;
  const auto known = opened_.find(key);
  if (known != opened_.end() ? known->second.inode != status->id.inode : opened_.size() >= room_) {
    const std::multimap<std::uint64_t, Holder> holders = holders_by_key();
    for (auto [each, end] = holders.equal_range(key); each != end && known != opened_.end(); ++each)
      earlier_.try_emplace(each->second, key, known->second.inode);
    std::erase_if(opened_, [&](const auto& each) { return !holders.contains(each.first); });
    room_ = std::max(room_, 2 * opened_.size());
  }
  earlier_.erase(holder);
  opened_[key] = {read_link(link).value_or(""), status->id.inode};
}

void OpenedInodes::before_duplication(pid_t thread, int target) {
  std::erase_if(earlier_, [&](const auto& each) {
    const auto& [process, descriptor] = each.first;
    return (descriptor == target && process == process_of(thread)) ||
           key_of(link_of(process, descriptor)) != each.second.first;
  });
}

// Some servers give a file a new number when it is renamed.
std::optional<std::uint64_t> OpenedInodes::correct(pid_t thread, int descriptor,
                                                   std::uint64_t seen) const {
  const std::string link = link_of(thread, descriptor);
  const auto known = opened_.empty() ? opened_.end() : opened_.find(key_of(link));
  if (known == opened_.end()) return std::nullopt;
  std::uint64_t inode = known->second.inode;
  for (const auto& [holder, file] : earlier_) {
    if (file.first == known->first &&
        ::syscall(SYS_kcmp, thread, holder.first, KCMP_FILE, descriptor, holder.second) == 0)
      inode = file.second;
  }
  const std::string path = read_link(link).value_or("");
  const FileId named = inode != seen ? status_of(path).value_or(Status()).id : FileId();
  if (named.inode != seen || (path != known->second.path &&
                              !find_other_name({named.device, inode}, path, Search::unless_tried)))
    return std::nullopt;
  return inode;
}

}  // namespace tocsin::snapshot::files
