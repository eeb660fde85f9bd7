#include "store/files.hpp"

#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>

#include <filesystem>

#include "base/error.hpp"

namespace tocsin::store {

Descriptor make_memory_file() {
  return Descriptor(checked(::memfd_create("tocsin-checkpoint", MFD_CLOEXEC | MFD_ALLOW_SEALING),
                            "make a checkpoint in memory"));
}

std::uint64_t size_of(int file) {
  struct stat status {};
  checked(::fstat(file, &status), "measure a checkpoint");
  return status.st_size;
}

void append(int file, ByteView bytes, std::string_view action) {
  while (!bytes.empty()) {
    const ssize_t result = ::write(file, bytes.data(), bytes.size());
    if (result >= 0 || errno != EINTR) bytes = bytes.subspan(checked(result, action));
  }
}

void write_at(int file, std::uint64_t offset, ByteView bytes, std::string_view action) {
  while (!bytes.empty()) {
    const ssize_t result = ::pwrite(file, bytes.data(), bytes.size(), static_cast<off_t>(offset));
    if (result < 0 && errno == EINTR) continue;
    offset += checked(result, action);
    bytes = bytes.subspan(result);
  }
}

bool read_at(int file, std::uint64_t offset, std::span<std::byte> bytes, std::string_view action) {
  while (!bytes.empty()) {
    const ssize_t result = ::pread(file, bytes.data(), bytes.size(), static_cast<off_t>(offset));
    if (result == 0) return false;
    if (result < 0 && errno == EINTR) continue;
    offset += checked(result, action);
    bytes = bytes.subspan(result);
  }
  return true;
}

std::string path_through(int file) { return "/proc/thread-self/fd/" + std::to_string(file); }

std::vector<std::string> names_in(int folder) {
  std::vector<std::string> names;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(path_through(folder), error), end;
       !error && entry != end; entry.increment(error)) {
    names.push_back(entry->path().filename());
  }
  if (error && error != std::errc::no_such_file_or_directory) {
    std::error_code ignored;
    throw Error("cannot list " +
                std::filesystem::read_symlink(path_through(folder), ignored).string() + ": " +
                error.message());
  }
  return names;
}

}  // namespace tocsin::store
