#include "snapshot/files/undo/removal_bin.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <cstdio>

namespace tocsin::snapshot::files {
namespace {

std::string bin_of(const Journal& journal, const std::string& writer) {
  return journal.path("removed." + writer);
}

}  // namespace

// Without a bin, as on a full disk, `take` fails and the undo unlinks.
RemovalBin::RemovalBin(const Journal& journal) : path_(bin_of(journal, journal.writer())) {
  remove_folder(path_);
  ::mkdir(path_.c_str(), S_IRWXU);
}

RemovalBin::~RemovalBin() { ::rmdir(path_.c_str()); }

bool RemovalBin::take(const Place& place) const {
  const std::optional<Status> status = place.status();
  const std::string entry = join(path_, "file");
  if (!status || status->is_folder() || ::rename(place.c_str(), entry.c_str()) != 0) return false;
  checked(::unlink(entry.c_str()), "remove " + place.name());
  return true;
}

// The node has at most one call under way, which may land between the listing and the `rmdir`.
void RemovalBin::close(const Journal& journal, const std::string& writer) {
  const std::string bin = bin_of(journal, writer);
  for (int tries = 0; look_up(bin); ++tries) {
    if (tries == 2) {
      throw Error(
          fmt::format("a node was lost in the midst of a rollback, and {} cannot be removed",
                      journal.name_of(bin)));
    }
    remove_folder(bin);
  }
}

}  // namespace tocsin::snapshot::files
