#include "snapshot/files/undo/claim.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <random>

namespace tocsin::snapshot::files {
namespace {

bool make_file(const std::string& path) {
  const Descriptor file(::open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, S_IRUSR));
  if (!file && errno != EEXIST) throw_system_error("make " + shown(path));
  return static_cast<bool>(file);
}

// A client sends a call again if its reply is lost, and may then meet its own link.
bool make_link(const std::string& path) {
  std::random_device dice;
  const std::string own = fmt::format("{:08x}{:08x}", dice(), dice());
  if (::symlink(own.c_str(), path.c_str()) == 0) return true;
  if (errno != EEXIST) throw_system_error("make " + shown(path));
  return status_of(path) && read_link(path) == own;
}

}  // namespace

// On NFS, O_EXCL can succeed on two hosts. The server knows a repeated call by a number that Linux
// makes of the caller's pid and the ticks since boot, and hosts that boot together can share both.
// Other disks may have no symbolic links.
bool try_to_claim(const Journal& journal, const std::string& path) {
  return journal.caching() == Caching::nfs ? make_link(path) : make_file(path);
}

}  // namespace tocsin::snapshot::files
