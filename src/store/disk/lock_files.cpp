#include "store/disk/lock_files.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <future>
#include <map>
#include <thread>

#include "base/error.hpp"
#include "base/undelegated.hpp"
#include "store/files.hpp"

namespace tocsin::store {
namespace {

constexpr std::string_view lock_prefix = ".tocsin-lock.";
constexpr std::string_view endpoint_label = " at=";
// A job that is ending may still renew its files for a moment.
constexpr Duration exit_patience = 3s;
constexpr Duration lease_length = 4 * lock_renewal_interval;
// Every node of a new job looks, so each examines only a sample of a large job's files.
constexpr std::size_t sample_size_max = 16;

std::string prefix_of(JobId job) {
  return fmt::format("{}{:016x}.", lock_prefix, static_cast<std::uint64_t>(job));
}

// Of one width, so that a smaller count can replace it.
std::string count_text(std::size_t node_count) { return fmt::format("{:05}", node_count); }

std::string head_of(const Descriptor& file) {
  std::array<char, 256> text{};
  const ssize_t size = ::read(file.get(), text.data(), text.size());
  return {text.data(), static_cast<std::size_t>(std::max<ssize_t>(size, 0))};
}

// Differs for each host, and for each time that a host boots.
std::string boot_id() {
  return head_of(Descriptor(::open("/proc/sys/kernel/random/boot_id", O_RDONLY | O_CLOEXEC)));
}

// Processes that get the same answer see each other's flock, whatever the file system.
std::string identify_mount(const Descriptor& file) {
  struct stat status {};
  ::fstat(file.get(), &status);
  return fmt::format(" {} {}", status.st_dev, boot_id());
}

// It stays the same when the folder is renamed, and differs for a copy.
std::string identify_folder(int folder) {
  struct stat status {};
  ::fstat(folder, &status);
  return fmt::format(" in={};", status.st_ino);
}

struct Sighting {
  bool is_dead = false;
  bool is_locked = false;
  bool is_of_this_host = false;  // Made since this host last booted.
  std::size_t node_count = 1;
  std::pair<time_t, long> renewed;
  std::string endpoint;
};

// Opening the file, unlike stat, makes NFS ask the server.
Sighting examine(int folder, const std::string& name) {
  const Descriptor file = open_lock(folder, name);
  struct stat status {};
  if (::fstatat(folder, name.c_str(), &status, AT_SYMLINK_NOFOLLOW) < 0)
    return {.is_dead = errno == ENOENT};
  Sighting seen{.renewed = {status.st_mtim.tv_sec, status.st_mtim.tv_nsec}};
  const std::string text = head_of(file);
  const char* const end = text.data() + text.size();
  const std::string_view mount(std::from_chars(text.data(), end, seen.node_count).ptr, end);
  if (const std::size_t label = mount.find(endpoint_label); label != mount.npos) {
    const std::string_view rest = mount.substr(label + endpoint_label.size());
    seen.endpoint = rest.substr(0, rest.find(';'));
  }
  seen.is_of_this_host = mount.ends_with(boot_id());
  if (::flock(file.get(), LOCK_SH | LOCK_NB) == 0) {
    seen.is_dead = mount.ends_with(identify_mount(file));
  } else {
    seen.is_locked = errno == EWOULDBLOCK;
  }
  return seen;
}

// Of the job that has made the file `name`.
std::size_t count_locks(const std::set<std::string>& names, std::string_view name) {
  const std::string_view prefix = name.substr(0, name.rfind('.') + 1);
  return std::ranges::count_if(names, [&](const auto& each) { return each.starts_with(prefix); });
}

// All are asked at once, since a host that is down takes its time not to answer.
std::size_t count_listening(const std::vector<std::string>& endpoints, const ListenerProbe& probe) {
  std::vector<std::future<bool>> answers;
  answers.reserve(endpoints.size());
  for (const std::string& endpoint : endpoints) answers.push_back(std::async(probe, endpoint));
  return std::ranges::count_if(answers, &std::future<bool>::get);
}

}  // namespace

std::string lock_name(JobId job, NodeId node) {
  return prefix_of(job) + std::to_string(index_of(node));
}

Descriptor open_lock(int folder, const std::string& name) {
  return open_undelegated_in(folder, name.c_str(), O_RDONLY | O_NOFOLLOW | O_NONBLOCK);
}

std::vector<std::string> foreign_locks(int folder, std::optional<JobId> job) {
  std::vector<std::string> names = names_in(folder);
  std::erase_if(names, [&](const std::string& name) {
    return !name.starts_with(lock_prefix) || (job && name.starts_with(prefix_of(*job)));
  });
  std::ranges::sort(names);
  return names;
}

bool has_lock_of(int folder, JobId job) {
  return std::ranges::any_of(names_in(folder), [job](const std::string& name) {
    return name.starts_with(prefix_of(job));
  });
}

Descriptor make_lock(int folder, const std::string& name, std::size_t node_count,
                     const std::string& endpoint) {
  ::unlinkat(folder, name.c_str(), 0);
  Descriptor file = open_undelegated_in(folder, name.c_str(), O_RDWR | O_CREAT | O_EXCL);
  if (!file) throw_system_error("write there");
  // The text comes second, and may be missing: without it, nobody takes a free lock for a dead one.
  if (::flock(file.get(), LOCK_EX) == 0) {
    const std::string text = count_text(node_count) + identify_folder(folder) +
                             fmt::format("{}{};", endpoint_label, endpoint) + identify_mount(file);
    if (::write(file.get(), text.data(), text.size()) > 0)
      ::sync_file_range(file.get(), 0, 0, SYNC_FILE_RANGE_WRITE);
  }
  return file;
}

void update_lock(int folder, const std::string& name, std::size_t node_count) {
  const Descriptor file(
      ::openat(folder, name.c_str(), O_WRONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC));
  const std::string text = count_text(node_count);
  std::ignore = ::write(file.get(), text.data(), text.size());
}

bool is_locked(int folder, const std::string& name) { return examine(folder, name).is_locked; }

bool was_left_locked(int folder) {
  return std::ranges::any_of(foreign_locks(folder, std::nullopt), [&](const std::string& name) {
    return head_of(open_lock(folder, name)).find(identify_folder(folder)) != std::string::npos;
  });
}

std::optional<std::vector<std::string>> await_vacancy(int folder, std::optional<JobId> job,
                                                      const std::function<void()>& on_wait,
                                                      const LockPool& pool,
                                                      const ListenerProbe& probe) {
  const Instant began = Clock::now();
  Instant deadline = began;
  std::map<std::string, Sighting> first_seen;
  for (Duration pause = 20ms;; pause = std::min<Duration>(2 * pause, 1s)) {
    const Instant now = Clock::now();
    const std::vector<std::string> names = foreign_locks(folder, job);
    const std::size_t stride = names.size() / sample_size_max + 1;
    bool all_are_dead = true;
    std::set<std::string> locked;
    std::set<std::string> held_here;     // Those of `locked` whose holders are known to be alive.
    std::vector<std::string> endpoints;  // Of the other holders.
    std::size_t node_count = SIZE_MAX;
    for (std::size_t index = 0; index < names.size(); index += stride) {
      const Sighting seen = examine(folder, names[index]);
      if (seen.is_dead) continue;
      const auto [first, is_new] = first_seen.try_emplace(names[index], seen);
      if (now > began + exit_patience && seen.renewed != first->second.renewed) return std::nullopt;
      if (is_new) deadline = Clock::now() + lease_length;
      all_are_dead = false;
      if (!seen.is_locked) continue;
      locked.insert(names[index]);
      if (seen.is_of_this_host) held_here.insert(names[index]);
      if (!seen.is_of_this_host && !seen.endpoint.empty()) endpoints.push_back(seen.endpoint);
      node_count = std::min(node_count, seen.node_count);
    }
    if (all_are_dead) return names;
    std::size_t holders = held_here.size();
    if (pool && !locked.empty() && now > began + exit_patience)
      holders = std::max(holders, count_locks(pool(held_here), *locked.begin()));
    if (now > deadline && probe)
      holders = std::max(holders, held_here.size() + count_listening(endpoints, probe));
    if (now > deadline)
      return 2 * holders * stride > node_count ? std::nullopt : std::optional(names);
    on_wait();
    std::this_thread::sleep_for(pause);
  }
}

}  // namespace tocsin::store
