#include "agent/children/inherited_name.hpp"

#include <fcntl.h>

#include <algorithm>

#include "base/error.hpp"

namespace tocsin::agent {

namespace files = snapshot::files;

InheritedName::InheritedName(int descriptor) {
  const files::Status status = files::cached_status_of(descriptor).value_or(files::Status());
  first_stamp_ = status.stamp;
  if (status.is_regular() && status.links > 0)
    path_ = files::read_link(files::path_through(descriptor)).value_or("");
}

bool InheritedName::leads_to(int descriptor) const {
  const std::optional<files::Status> named = files::status_of(path_);
  return named && named->id == files::cached_status_of(descriptor).value_or(files::Status()).id;
}

// On a full disk an undo may list none of its copies, but each has its original's size and time.
bool InheritedName::has_left(int descriptor, const Undone& undone) const {
  const std::optional<files::Status> named = files::status_of(path_);
  return named && named->is_regular() && !leads_to(descriptor) &&
         (undone.is_earlier_jobs_work || named->stamp == first_stamp_ ||
          std::ranges::count(undone.made_inodes, named->id.inode) > 0);
}

Descriptor InheritedName::open(int flags) const {
  return Descriptor(checked(::open(path_.c_str(), flags | O_CLOEXEC), "open " + path_ + " again"));
}

}  // namespace tocsin::agent
