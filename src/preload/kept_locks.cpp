// To lock an inherited descriptor that the caller of mpiexec has locked costs a rank nothing, since
// it is the same lock. On a substitute for that descriptor it would wait for ever. So there the
// call succeeds if the supervisor still has the lock.
#include <dirent.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <array>
#include <cstdio>

#include "base/lock_keeper.hpp"
#include "preload/next_definition.hpp"

namespace {

bool has_exclusive_lock(const char* description_path) {
  FILE* lines = std::fopen(description_path, "re");
  if (lines == nullptr) return false;
  bool is_found = false;
  for (std::array<char, 256> line{}; !is_found && std::fgets(line.data(), line.size(), lines);) {
    is_found = tocsin::is_exclusive_flock(line.data());
  }
  std::fclose(lines);
  return is_found;
}

bool is_lock_kept(int descriptor) {
  const pid_t keeper = tocsin::lock_keeper_of(descriptor);
  struct stat ours {};
  if (keeper <= 0 || ::fstat(descriptor, &ours) < 0) return false;
  std::array<char, 320> path{};
  std::snprintf(path.data(), path.size(), "/proc/%d/fd", keeper);
  DIR* numbers = ::opendir(path.data());
  if (numbers == nullptr) return false;
  bool is_kept = false;
  for (const dirent* entry = nullptr; !is_kept && (entry = ::readdir(numbers)) != nullptr;) {
    std::snprintf(path.data(), path.size(), "/proc/%d/fdinfo/%s", keeper, entry->d_name);
    struct stat theirs {};
    is_kept = has_exclusive_lock(path.data()) &&
              ::fstatat(::dirfd(numbers), entry->d_name, &theirs, 0) == 0 &&
              theirs.st_dev == ours.st_dev && theirs.st_ino == ours.st_ino;
  }
  ::closedir(numbers);
  return is_kept;
}

}  // namespace

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name): the C library's are
// reserved.
extern "C" [[gnu::visibility("default")]] int flock(int descriptor, int operation) noexcept {
  static const auto next =
      reinterpret_cast<int (*)(int, int)>(tocsin::preload::next_definition("flock"));
  const int kind = operation & ~LOCK_NB;
  if ((kind == LOCK_EX || kind == LOCK_SH) && is_lock_kept(descriptor)) return 0;
  return next(descriptor, operation);
}
