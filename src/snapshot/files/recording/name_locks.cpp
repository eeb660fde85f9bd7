#include "snapshot/files/recording/name_locks.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>
#include <unordered_map>

#include "base/checksum.hpp"
#include "snapshot/files/room.hpp"
#include "snapshot/files/stale_handles.hpp"
#include "snapshot/files/undo/removal_bin.hpp"

namespace tocsin::snapshot::files {
namespace {

constexpr std::string_view folder_prefix = "locks.";
constexpr const char* total_name = "total";
constexpr const char* nudge_name = "nudge";
constexpr std::string_view held_prefix = "=";
constexpr char request_prefix = '!';
constexpr std::size_t key_size = 6;
constexpr std::size_t keys_per_link_max = 40;

// Two paths with one key only wait for each other needlessly.
std::string key_of(const std::string& path) {
  constexpr std::string_view digits =
      "0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz+_";
  std::uint64_t hash = checksum(std::as_bytes(std::span(path)));
  std::string key;
  for (; key.size() < key_size; hash /= digits.size()) key += digits[hash % digits.size()];
  return key;
}

// The folders above `path`, without the root.
std::vector<std::string> folders_above(const std::string& path) {
  std::vector<std::string> folders;
  for (std::string folder = parent_of(path); folder.size() > 1; folder = parent_of(folder))
    folders.push_back(folder);
  return folders;
}

std::string key_of_use(const std::string& folder) { return key_of(folder + '/'); }

// In the paths' order, so that of two nodes with the same paths one gets all.
std::vector<std::string> pack(const std::set<std::string>& paths, bool is_alone) {
  std::vector<std::string> names;
  std::set<std::string> announced;
  for (const std::string& path : paths) {
    if (is_alone || names.empty()) names.emplace_back();
    const auto add = [&](const std::string& key) {
      if (names.back().size() == keys_per_link_max * key_size) names.emplace_back();
      names.back() += key;
    };
    for (const std::string& folder : folders_above(path)) {
      if (is_alone || announced.insert(folder).second) add(key_of_use(folder));
    }
    add(key_of(path));
  }
  return names;
}

std::optional<int> mount_of(const std::string& folder) {
  file_handle handle{};
  int mount = -1;
  ::name_to_handle_at(AT_FDCWD, ShortPath(folder).c_str(), &handle, &mount, AT_SYMLINK_FOLLOW);
  return mount >= 0 ? std::optional(mount) : std::nullopt;
}

// Through another mount than its journal's, a path may lead into any held folder.
bool may_be_alias(const std::string& path, const Journal& journal) {
  const std::optional<int> mount = mount_of(parent_of(path));
  return !mount || mount != mount_of(journal.path());
}

}  // namespace

std::vector<bool> NameLocks::try_lock(std::span<const Claim> claims) {
  std::vector<bool> are_granted(claims.size(), is_suspended_);
  if (is_suspended_) return are_granted;
  const Claim& first = claims.front();
  if (!first.is_total || first.journal != journal_) withdraw();
  if (first.is_total || first.journal != journal_) release();
  enter(*first.journal);
  is_in_turn_ = true;
  if (first.is_total) return {try_total()};

  Paths paths;
  for (const Claim& claim : claims) paths.insert(claim.paths.begin(), claim.paths.end());
  try_to_hold(paths);
  const std::size_t count = paths.size();
  was_used_ |= std::erase_if(paths, std::bind_front(&NameLocks::is_held, this)) > 0;
  // A hard link depends on its source, which other nodes can write without a lock.
  journal_->set_exclusive(paths.empty() && count == claims.size() &&
                          journal_->time() != held_since_);
  const Paths locked = lock(paths, claims.size() == 1 ? Kind::alone : Kind::packed);
  const auto is_free = [&](const auto& path) {
    return !paths.contains(path) || locked.contains(path);
  };
  for (std::size_t index = 0; index < claims.size(); ++index)
    are_granted[index] = std::ranges::all_of(claims[index].paths, is_free);
  return are_granted;
}

bool NameLocks::is_held(const std::string& path) const {
  const auto holds = [this](const std::string& folder) { return held_.contains(folder); };
  return std::ranges::any_of(folders_above(path), holds) && !may_be_alias(path, *journal_);
}

// A folder is not tried at its first use, since all hosts may be about to come there.
void NameLocks::try_to_hold(const Paths& paths) {
  constexpr std::size_t remembered_max = 1 << 12;
  Paths folders;
  for (const std::string& path : paths) {
    if (!is_held(path) && !may_be_alias(path, *journal_)) folders.insert(parent_of(path));
  }
  if (used_.size() > remembered_max) used_.clear();
  const Instant now = Clock::now();
  std::erase_if(folders, [&](const std::string& folder) {
    const auto [known, is_first] = used_.try_emplace(folder, now);
    return is_first || now < known->second || is_at_or_under(journal_->folder(), folder);
  });
  while (!folders.empty() && now >= resumes_at_) {
    Paths locked = lock(folders, Kind::held);
    if (locked == folders) {
      lasting_.merge(created_);
      held_.merge(folders);
      held_since_ = journal_->time();
      return;
    }
    withdraw();
    folders = std::move(locked);
  }
}

NameLocks::Paths NameLocks::lock(const Paths& paths, Kind kind) {
  if (paths.empty()) return {};
  const bool holds = kind == Kind::held;
  const auto is_alias = [this](const std::string& path) { return may_be_alias(path, *journal_); };
  const bool has_alias = std::ranges::any_of(paths, is_alias);
  const std::string alias_key = key_of("");
  for (const std::string& name : pack(paths, kind == Kind::alone)) {
    if (!create(fmt::format("{}{}{}", holds ? held_prefix : "", name, has_alias ? alias_key : "")))
      return {};
  }
  const std::optional<std::vector<std::string>> others = list_others();
  if (!others) return {};

  // The other nodes' keys, each with a link that has it.
  std::unordered_map<std::string_view, const std::string*> keys, held_keys;
  for (const std::string& link : *others) {
    const bool is_lasting = link.starts_with(held_prefix);
    if (link == total_name) return {};
    if (is_lasting && has_alias) {
      ask_for(link);
      return {};
    }
    for (std::size_t at = is_lasting ? 1 : 0; at + key_size <= link.size(); at += key_size)
      (is_lasting ? held_keys : keys)[std::string_view(link).substr(at, key_size)] = &link;
  }
  const auto has = [&](const std::string& key) {
    return keys.contains(key) || held_keys.contains(key);
  };
  Paths locked;
  std::set<const std::string*> asked;
  for (const std::string& path : paths) {
    const std::string folder = holds ? path : parent_of(path);
    const std::string* holder = nullptr;
    for (std::string name = path; name.size() > 1; name = parent_of(name)) {
      if (const auto held = held_keys.find(key_of(name)); held != held_keys.end())
        holder = held->second;
    }
    const bool is_shared = holder != nullptr || has(key_of_use(folder)) || has(alias_key);
    if (is_shared) used_[folder] = Clock::now() + 1h;
    if (holder != nullptr && !holds && asked.insert(holder).second) ask_for(*holder);
    if (holder == nullptr && !has(key_of(path)) && !(holds && is_shared)) locked.insert(path);
  }
  return locked;
}

// The caller asks again at each try, so an error only costs time.
void NameLocks::ask_for(const std::string& link) const {
  const auto holder = link.starts_with(held_prefix) ? read_link(path_of(link)) : std::nullopt;
  if (holder) std::ignore = ::symlink(".", path_of(request_prefix + *holder).c_str());
}

void NameLocks::review() {
  if (held_.empty()) return;
  is_asked_ = is_asked_ || status_of(path_of(request_prefix + journal_->writer()));
  if (!is_asked_ && !is_absence(errno)) return;  // The server would refuse the removal too.
  review_interval_ = is_asked_ ? review_interval_min : std::min<Duration>(2 * review_interval_, 1s);
  if (is_in_turn_ || (std::exchange(was_used_, false) && !is_asked_)) return;
  if (is_asked_)
    resumes_at_ =
        Clock::now() + std::exchange(abstention_, std::min<Duration>(2 * abstention_, 10min));
  release();
}

void NameLocks::release() {
  held_.clear();
  for (const std::string& name : std::exchange(lasting_, {})) remove(name);
  if (std::exchange(is_asked_, false)) remove(request_prefix + journal_->writer());
}

std::string NameLocks::path_of(std::string_view link) const {
  return join(path_through(::dirfd(folders_.at(journal_).get())), link);
}

void NameLocks::enter(Journal& journal) {
  journal_ = &journal;
  if (folders_.contains(&journal)) return;
  journal.check_fence();
  const std::string path = journal.path(fmt::format("{}{}", folder_prefix, job_name(job_)));
  if (!look_up(path)) {
    make_private_folder(path);
    std::ignore = status_of(path);  // Another node may have made it.
  }
  Folder folder(::opendir(path.c_str()), ::closedir);
  if (!folder) throw_system_error("open " + shown(path));
  journal.check_fence();  // Or else this may be the folder that was made after the undo.
  folders_.emplace(&journal, std::move(folder));
}

bool NameLocks::try_total() {
  // The tracer may move folders out of such a call's way before any commit looks at the fence.
  journal_->check_fence();
  // An NFS client is sure to drop its cached listing only when it changes the folder itself.
  if (!create(awaits_total_ ? nudge_name : total_name)) return false;
  if (std::exchange(awaits_total_, true)) remove(nudge_name);
  const std::optional<std::vector<std::string>> others = list_others();
  awaits_total_ = !others || !others->empty();
  if (others) std::ranges::for_each(*others, std::bind_front(&NameLocks::ask_for, this));
  return !awaits_total_;
}

bool NameLocks::create(const std::string& name) {
  const int folder = ::dirfd(folders_.at(journal_).get());
  const std::string lock = path_of(name);
  const std::string& holder = journal_->writer();
  bool is_made = false;
  with_room(lock, [&] {
    is_made = ::symlinkat(holder.c_str(), folder, name.c_str()) == 0;
    if (is_made || errno == EEXIST) return;
    const int error = errno;
    journal_->check_fence();
    errno = error;
    throw_system_error("make " + shown(lock));
  });
  // An NFS client sends a call again if its reply is lost, and may then meet its own link.
  if (!is_made && !(status_of(lock) && read_link(lock) == holder)) return false;
  created_.insert(name);
  return true;
}

void NameLocks::remove(const std::string& name) {
  const int folder = ::dirfd(folders_.at(journal_).get());
  created_.erase(name);
  const auto unlink = [&] { return ::unlinkat(folder, name.c_str(), 0); };
  if (with_retries(unlink) == 0 || errno == ENOENT) return;
  if (errno != ESTALE) throw_system_error("remove " + shown(path_of(name)));
  await_export(path_of(name));  // Unless an undo has removed the folder, the link is still there.
  std::ignore = unlink();
}

std::optional<std::vector<std::string>> NameLocks::list_others() const {
  DIR* const folder = folders_.at(journal_).get();
  ::rewinddir(folder);
  std::vector<std::string> names = list_folder(folder, path_through(::dirfd(folder)));
  const std::set<std::string> listed(names.begin(), names.end());
  if (!std::ranges::includes(listed, created_)) return std::nullopt;
  // NFS keeps a removed link under a hidden name for as long as somebody is looking at it.
  std::erase_if(names, [this](const std::string& name) {
    return created_.contains(name) || lasting_.contains(name) || name.starts_with('.') ||
           name.starts_with(request_prefix);
  });
  return names;
}

void NameLocks::unlock() {
  is_in_turn_ = false;
  if (journal_ != nullptr) journal_->set_exclusive(false);
  if (!awaits_total_) withdraw();
  if (is_asked_) review();
}

void NameLocks::withdraw() {
  awaits_total_ = false;
  for (const std::string& name : std::exchange(created_, {})) remove(name);
}

void NameLocks::suspend(bool is_suspended) {
  if (is_suspended) {
    withdraw();
    release();
    folders_.clear();
  }
  is_suspended_ = is_suspended;
}

// This node may freeze here, and wake when the job has made a new folder of the same name. So the
// old one goes through the bin, by a rename that fails once this node is fenced.
void break_name_locks(const Journal& journal) {
  constexpr int tries_max = 100;
  for (const std::string& folder : Journal::files_in(journal.path(), folder_prefix)) {
    const RemovalBin bin(journal);
    journal.check_fence();
    if (bin.take_folder(folder)) continue;
    // A full disk has no room for a bin. A fenced node that has woken may add a few more locks.
    for (int tries = 0; look_up(folder); ++tries) {
      journal.check_fence();
      if (tries == tries_max) throw Error("cannot remove " + shown(folder));
      remove_folder(folder);
    }
  }
}

}  // namespace tocsin::snapshot::files
