#include "store/memory/hidden_file.hpp"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include <csignal>
#include <filesystem>
#include <map>
#include <mutex>
#include <thread>
#include <utility>

#include "base/error.hpp"
#include "base/undelegated.hpp"
#include "store/files.hpp"

namespace tocsin::store {
namespace {

constexpr std::string_view reading = "read a checkpoint";

std::mutex files_mutex;
// By the ends of their mappings. Threads outlive main.
auto& files = *new std::map<const std::byte*, const HiddenFile*>;

// A server that exports nothing at all to this host answers EACCES.
bool is_refused(const std::string& path) {
  struct statfs status {};
  return ::statfs(path.c_str(), &status) != 0 && (errno == ESTALE || errno == EACCES);
}

std::string last_name_of(const std::string& route) {
  std::error_code ignored;
  std::string name = std::filesystem::read_symlink(route, ignored);
  if (name.ends_with(" (deleted)")) name.resize(name.rfind(' '));
  return name;
}

}  // namespace

bool is_export_missing(const std::string& route) {
  return is_refused(route) && is_refused(last_name_of(route));
}

std::unique_ptr<HiddenFile> HiddenFile::of(int file, std::span<std::byte> mapping) {
  // Through `self`, since the thread that faults may have descriptors of its own.
  const std::string route = "/proc/self/fd/" + std::to_string(file);
  const std::filesystem::path name = last_name_of(route);
  if (!name.filename().string().starts_with(".nfs")) return nullptr;
  return std::unique_ptr<HiddenFile>(new HiddenFile(route, name, mapping));
}

HiddenFile::HiddenFile(std::string route, std::string name, std::span<std::byte> mapping)
    : route_(std::move(route)), name_(std::move(name)), mapping_(mapping) {
  struct sigaction action {};
  action.sa_flags = SA_SIGINFO;
  // A thread that faults here was copying or hashing, so it holds no lock of the C library's.
  action.sa_sigaction = [](int signal, siginfo_t* info, void* /*context*/) {
    if (info->si_code == BUS_ADRERR && map_again(static_cast<std::byte*>(info->si_addr))) return;
    std::signal(signal, SIG_DFL);
    std::raise(signal);
  };
  ::sigaction(SIGBUS, &action, nullptr);
  const std::lock_guard lock(files_mutex);
  files[std::to_address(mapping_.end())] = this;
}

// The client removes the hidden name at the last close, unless it has found the inode stale.
HiddenFile::~HiddenFile() {
  ::unlink(name_.c_str());
  const std::lock_guard lock(files_mutex);
  files.erase(std::to_address(mapping_.end()));
}

// The export may come back between a failure and the question, so there is always one more try.
void HiddenFile::use(int access, const std::function<void(Descriptor)>& action) const {
  for (bool may_retry = true;; std::this_thread::sleep_for(export_retry_interval)) {
    try {
      // On NFS 4, an open alone would find the stale inode again, since that is still open.
      struct statx status {};
      const bool has_moved =
          ::statx(AT_FDCWD, name_.c_str(), AT_STATX_FORCE_SYNC, STATX_SIZE, &status) != 0 &&
          errno == ENOENT;
      Descriptor file =
          open_undelegated_in(AT_FDCWD, (has_moved ? route_ : name_).c_str(), access | O_NOATIME);
      if (!file) throw_system_error("open " + name_);
      return action(std::move(file));
    } catch (const Error&) {
      const bool is_missing = is_refused(route_);
      if (!std::exchange(may_retry, is_missing) && !is_missing) throw;
    }
  }
}

// Returns false if `address` is not in such a file, or cannot be read for some other reason.
bool HiddenFile::map_again(const std::byte* address) try {
  std::unique_lock lock(files_mutex);
  const auto next = files.upper_bound(address);
  if (next == files.end() || address < next->second->mapping_.data()) return false;
  const HiddenFile& hidden = *next->second;  // The reader holds its buffer.
  lock.unlock();
  const std::span<std::byte> whole = hidden.mapping_;
  hidden.use(O_RDONLY, [&](const Descriptor& file) {
    std::byte first{};
    if (!read_at(file.get(), address - whole.data(), {&first, 1}, reading) ||
        ::mmap(whole.data(), whole.size(), PROT_READ, MAP_SHARED | MAP_FIXED, file.get(), 0) ==
            MAP_FAILED)
      throw_system_error(reading);
    ::madvise(whole.data(), whole.size(), MADV_DONTDUMP);
  });
  return true;
} catch (const Error&) {
  return false;
}

}  // namespace tocsin::store
