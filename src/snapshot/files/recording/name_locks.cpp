#include "snapshot/files/recording/name_locks.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>

#include "base/checksum.hpp"
#include "snapshot/files/room.hpp"

namespace tocsin::snapshot::files {
namespace {

constexpr std::string_view folder_prefix = "locks.";
constexpr std::string_view total_name = "total";

// NFS keeps a removed file under a hidden name for as long as it is open.
bool locks_a_path(const std::string& name) { return name != total_name && !name.starts_with('.'); }

}  // namespace

bool NameLocks::holds(pid_t thread, const Claim& claim) const {
  return claim.journal == nullptr || (owner_ == thread && is_granted_ && claim_ == claim);
}

bool NameLocks::try_lock(pid_t thread, const Claim& claim) {
  if (owner_ != 0 && owner_ != thread) return false;
  if (claim != claim_) remove_created();
  owner_ = thread;
  claim_ = claim;
  is_granted_ = false;
  claim.journal->check_fence();
  const std::string folder =
      claim.journal->path(fmt::format("{}{}", folder_prefix, job_name(job_)));
  is_granted_ = is_suspended_ || (claim.is_total ? try_total(folder) : try_paths(folder));
  return is_granted_;
}

bool NameLocks::try_total(const std::string& folder) {
  if (created_.empty() && !create(join(folder, total_name))) return false;
  return std::ranges::none_of(list_folder(folder), locks_a_path);
}

bool NameLocks::try_paths(const std::string& folder) {
  std::set<std::uint64_t> keys;
  for (const std::string& path : claim_.paths)
    keys.insert(checksum(std::as_bytes(std::span(path))));
  const auto take = [&](std::uint64_t key) { return create(join(folder, std::to_string(key))); };
  if (std::ranges::all_of(keys, take) && !look_up(join(folder, total_name))) return true;
  remove_created();
  return false;
}

bool NameLocks::create(const std::string& lock) {
  const auto make = [&] {
    return Descriptor(::open(lock.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, S_IRUSR));
  };
  Descriptor file;
  with_room(lock, [&] {
    file = make();
    if (!file && errno == ENOENT) {
      make_private_folder(parent_of(lock));
      std::ignore = status_of(parent_of(lock));  // Another node may have made it.
      file = make();
    }
    if (!file && errno != EEXIST) throw_system_error("make " + shown(lock));
  });
  if (file) {
    created_.push_back(lock);
  } else {
    std::ignore = status_of(lock);  // Or this node's cache might keep it for long after its end.
  }
  return static_cast<bool>(file);
}

void NameLocks::unlock() {
  owner_ = 0;
  is_granted_ = false;
  remove_created();
}

void NameLocks::suspend(bool is_suspended) {
  if (is_suspended) unlock();
  is_suspended_ = is_suspended;
}

void NameLocks::remove_created() {
  const std::vector<std::string> locks = std::exchange(created_, {});
  // The locks of a fenced node have been broken, and these files may be another's by now.
  if (locks.empty() || claim_.journal->is_fenced(claim_.journal->writer())) return;
  for (const std::string& lock : locks) {
    if (with_retries([&] { return ::unlink(lock.c_str()); }) != 0 && errno != ENOENT) {
      throw_system_error("remove " + shown(lock));
    }
  }
}

void break_name_locks(const Journal& journal) {
  for (const std::string& folder : Journal::files_in(journal.path(), folder_prefix)) {
    for (const std::string& name : list_folder(folder)) {
      const std::string lock = join(folder, name);
      if (name.starts_with('.') || ::unlink(lock.c_str()) == 0 || errno == ENOENT) continue;
      throw_system_error("remove " + shown(lock));
    }
  }
}

}  // namespace tocsin::snapshot::files
