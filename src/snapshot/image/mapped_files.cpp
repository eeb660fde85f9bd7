#include "snapshot/image/mapped_files.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include <sstream>

#include "base/redirection.hpp"
#include "snapshot/image/file_identity.hpp"

namespace tocsin::image {
namespace {

Descriptor open_if_same(const std::string& path, const FileIdentity& identity) {
  Descriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  struct stat status {};
  if (::fstat(file.get(), &status) < 0 || !is_same_file(identity, identify(file.get(), status))) {
    return {};
  }
  return file;
}

// The agent knows a file by the path that was asked for, and the kernel by its real one, so the
// contents decide.
Descriptor open_original(const FileIdentity& identity) {
  const char* variable = std::getenv(redirection_variable);
  std::istringstream lines(variable != nullptr ? variable : "");
  for (std::string path, pinned; std::getline(lines, path) && std::getline(lines, pinned);) {
    if (Descriptor file = open_if_same(pinned, identity)) return file;
  }
  return {};
}

Descriptor open_unchanged(const std::string& path, const FileIdentity& identity) {
  Descriptor file = open_if_same(path, identity);
  if (!file) file = open_original(identity);
  if (file) return file;
  throw HostMismatch(fmt::format(
      "{}, which the saved process had mapped, {}; put the original back", path,
      ::access(path.c_str(), R_OK) == 0 ? "is not the same file any more" : "cannot be read"));
}

}  // namespace

std::vector<Descriptor> open_mapped_files(const Description& image) {
  std::vector<bool> is_written(image.mapped_files.size());
  for (const Region& region : image.regions) {
    constexpr std::uint32_t written = Region::shared | Region::may_write;
    if (region.kind == Region::Kind::file && (region.flags & written) == written) {
      is_written[region.file] = true;
    }
  }
  std::vector<Descriptor> files;
  for (const MappedFile& file : image.mapped_files) {
    const std::string path = image.text(file.path);
    // What the process wrote through a mapping is undone like any other output.
    if (is_written[files.size()]) {
      files.emplace_back(
          checked(::open(path.c_str(), O_RDWR | O_CLOEXEC), fmt::format("open {} again", path)));
    } else {
      files.push_back(open_unchanged(path, file.identity));
    }
  }
  return files;
}

}  // namespace tocsin::image
