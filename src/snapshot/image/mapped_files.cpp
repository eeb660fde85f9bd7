#include "snapshot/image/mapped_files.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <cstring>
#include <sstream>
#include <utility>

#include "base/redirection.hpp"
#include "snapshot/image/kept_code.hpp"
#include "snapshot/image/open_again.hpp"
#include "snapshot/image/raw.hpp"
#include "snapshot/image/shared_memory.hpp"

namespace tocsin::image {
namespace {

Descriptor open_if_same(const std::string& path, const FileEdition& code) {
  // Code is compared here, so the tracer need not see it opened.
  constexpr int flags = O_RDONLY | O_CLOEXEC;
  Descriptor file(look_up_afresh(path, [&] {
    return code.size != 0 ? raw::open(path.c_str(), flags) : ::open(path.c_str(), flags);
  }));
  const bool is_same = code.size == 0 || code.compare(file.get()) == FileEdition::Verdict::same;
  return is_same ? std::move(file) : Descriptor();
}

bool leads_to(const std::string& path, int access, int descriptor) {
  const Descriptor file(::open(path.c_str(), access | O_CLOEXEC));
  struct stat found {};
  struct stat wanted {};
  return ::fstat(file.get(), &found) == 0 && ::fstat(descriptor, &wanted) == 0 &&
         found.st_dev == wanted.st_dev && found.st_ino == wanted.st_ino;
}

// The agent knows a file by the path that was asked for, and the kernel by its real one, so the
// contents decide.
Descriptor open_original(const FileEdition& code) {
  const char* variable = std::getenv(redirection_variable);
  std::istringstream lines(variable != nullptr ? variable : "");
  for (std::string path, pinned; std::getline(lines, path) && std::getline(lines, pinned);) {
    if (Descriptor file = open_if_same(pinned, code)) return file;
  }
  return {};
}

// One of Tocsin's own libraries, after an upgrade or a move of the installation. The mpiexec that
// resumes a run is of the build that began it, and puts its libraries first in the search path.
Descriptor open_in_own_runtime(const std::string& path, const FileEdition& code) {
  const char* variable = std::getenv("LD_LIBRARY_PATH");
  std::istringstream folders(variable != nullptr ? variable : "");
  const std::size_t inside = path.rfind("/lib/");
  for (std::string own; inside != path.npos && std::getline(folders, own, ':');) {
    Descriptor file = open_if_same(own + path.substr(inside + std::strlen("/lib")), code);
    // A kept copy has a second path, for when its folder has been renamed.
    if (file || code.size == 0) return file;
  }
  return {};
}

// A copy is never opened by its path, since others may be able to rename a folder on that.
Descriptor open_outside_folder(const std::string& path, const FileEdition& code) {
  if (is_path_of_copy(path, code)) return {};
  Descriptor file = open_if_same(path, code);
  if (!file && code.size != 0) file = open_original(code);
  return file ? std::move(file) : open_in_own_runtime(path, code);
}

Descriptor open_copy_or_throw(const std::string& path, const FileEdition& code) {
  std::string fault;
  if (Descriptor file = code.size != 0 ? open_copy(code, fault) : Descriptor()) return file;
  throw HostMismatch(fmt::format(
      "{}, which the saved process had mapped, {}; put the original back{}", path,
      ::access(path.c_str(), R_OK) == 0 ? "is not the same file any more" : "cannot be read",
      fault));
}

Descriptor open_and_tell(const std::string& path, const FileEdition& code) {
  if (Descriptor file = open_outside_folder(path, code)) return file;
  Descriptor copy = open_copy_or_throw(path, code);
  if (!is_path_of_copy(path, code)) tell_of_copy(path, code);
  return copy;
}

int open_nameless(const Description& image, std::size_t index, DescriptorTable& table) {
  const MappedFile& file = image.mapped_files[index];
  if (const OpenFile* open = find_descriptor_of(image, file.nameless, image.text(file.path)))
    return table.keep(open_shared_memory(table.open_one(*open)).get());
  const auto mapping_count = std::ranges::count_if(image.regions, [&](const Region& region) {
    return region.kind == Region::Kind::file && region.file == index;
  });
  const bool needs_file = mapping_count > 1 && (file.needs_descriptor != 0 || table.has_room());
  return needs_file ? table.keep(make_shared_memory(file.nameless_size).get()) : -1;
}

}  // namespace

Descriptor open_unchanged(const std::string& path, const FileEdition& code) {
  Descriptor file = open_outside_folder(path, code);
  return file ? std::move(file) : open_copy_or_throw(path, code);
}

void check_not_rebuilt(const std::string& path, const FileEdition& code) {
  struct stat status {};
  if (open_outside_folder(path, code) || is_path_of_copy(path, code) ||
      raw::stat(path.c_str(), &status) != 0 || status.st_uid != ::geteuid() || is_vouched_for(path))
    return;
  throw HostMismatch(
      fmt::format("its program {0} is not the same file any more. "
                  "To run the new one, start afresh. To go on with the old one, which the "
                  "--checkpoint-dir has kept, add `--same-files {0}`",
                  path));
}

Descriptor open_mapped_file(const Description& image, const MappedFile& file, int access) {
  const std::string path = image.text(file.path);
  if (access == O_RDONLY) return open_and_tell(path, file.code);
  return Descriptor(checked(open_again(path, O_RDWR | O_CLOEXEC, file.owner),
                            fmt::format("open {} again", path)));
}

std::vector<bool> find_written_mappings(const Description& image) {
  std::vector<bool> is_written(image.mapped_files.size());
  for (const Region& region : image.regions) {
    if (region.writes_to_file()) is_written[region.file] = true;
  }
  return is_written;
}

std::vector<int> open_mapped_files(const Description& image, DescriptorTable& table,
                                   std::span<const std::pair<int, int>> memories) {
  const std::vector<bool> is_written = find_written_mappings(image);
  std::vector<int> files;
  for (const MappedFile& file : image.mapped_files) {
    const std::string path = image.text(file.path);
    const auto given = std::ranges::find(memories, std::ssize(files), &std::pair<int, int>::first);
    if (given != memories.end() || file.is_nameless()) {
      files.push_back(given != memories.end() ? table.keep(given->second)
                                              : open_nameless(image, files.size(), table));
      continue;
    }
    // What the process wrote through a mapping is undone like any other output.
    const int access = is_written[files.size()] ? O_RDWR : O_RDONLY;
    const Descriptor opened = open_mapped_file(image, file, access);
    const bool can_wait = !table.has_room() && leads_to(path, access, opened.get());
    files.push_back(can_wait ? -1 : table.keep(opened.get()));
  }
  return files;
}

}  // namespace tocsin::image
