#include "agent/children/inherited_files.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include "base/descriptor.hpp"

namespace tocsin::agent {

InheritedFiles::InheritedFiles(std::span<const int> descriptors) {
  for (const int descriptor : descriptors) {
    struct stat status {};
    const off_t offset = ::lseek(descriptor, 0, SEEK_CUR);
    if (offset >= 0 && ::fstat(descriptor, &status) == 0 && S_ISREG(status.st_mode))
      files_.push_back({descriptor, ::fcntl(descriptor, F_GETFL), offset, status.st_size});
  }
}

// An output that has kept what was added to it is not the ranks' alone, as after `>log 3>&1`.
void InheritedFiles::rewind() const {
  for (const File& file : files_) {
    struct stat status {};
    if ((file.flags & O_ACCMODE) == O_RDONLY ||
        (::fstat(file.descriptor, &status) == 0 && status.st_size == file.size)) {
      ::lseek(file.descriptor, file.offset, SEEK_SET);
    }
  }
}

void InheritedFiles::reopen_inputs() const {
  for (const File& file : files_) {
    if ((file.flags & O_ACCMODE) != O_RDONLY) continue;
    const std::string link = fmt::format("/proc/self/fd/{}", file.descriptor);
    const Descriptor again(::open(link.c_str(), (file.flags & ~O_NOFOLLOW) | O_CLOEXEC));
    if (again) ::dup2(again.get(), file.descriptor);
    ::lseek(file.descriptor, file.offset, SEEK_SET);
  }
}

}  // namespace tocsin::agent
