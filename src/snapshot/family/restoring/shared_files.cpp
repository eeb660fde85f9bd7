#include "snapshot/family/restoring/shared_files.hpp"

#include <fcntl.h>

#include <algorithm>
#include <map>

#include "base/error.hpp"
#include "snapshot/image/proc.hpp"
#include "snapshot/image/restore_descriptors.hpp"

namespace tocsin::snapshot::family {
namespace {

using image::OpenFile;

class SharedFiles {
 public:
  SharedFiles(const Manifest& manifest, const std::vector<image::Description>& images, int shard)
      : manifest_(manifest), images_(images), shard_(shard) {}

  std::vector<OpenedFile> open_all() {
    // A reader's image has the unread bytes of a pipe. The rank's was written last, so it knows
    // best whether standard input has ended.
    std::vector<SharedDescriptor> order = manifest_.shared;
    std::ranges::stable_sort(order, {}, [this](const SharedDescriptor& shared) {
      const int access = original_of(shared).status_flags & O_ACCMODE;
      return std::tuple(access == O_WRONLY, access != O_RDONLY, shared.member != manifest_.rank);
    });
    for (const SharedDescriptor& shared : order) {
      if (!descriptions_.contains(shared.description))
        descriptions_[shared.description] = open(shared);
    }
    std::vector<OpenedFile> descriptors;
    descriptors.reserve(manifest_.shared.size());
    for (const SharedDescriptor& shared : manifest_.shared) {
      descriptors.push_back({shared.member, shared.number, descriptions_[shared.description]});
    }
    return descriptors;
  }

 private:
  [[nodiscard]] const OpenFile& original_of(const SharedDescriptor& shared) const {
    const image::Description& image = images_[shared.member];
    const OpenFile* file = image.find_open_file(shared.number);
    while (file != nullptr && file->kind == OpenFile::Kind::duplicate) {
      file = image.find_open_file(file->other);
    }
    if (file == nullptr) throw Error("the process image is malformed (a shared descriptor)");
    return *file;
  }

  int open(const SharedDescriptor& shared) {
    const OpenFile& file = original_of(shared);
    const auto made = nameless_.find(shared.file);
    if (made != nameless_.end()) return reopen(made->second, file);

    auto& table = tables_.try_emplace(shared.member, images_[shared.member], shard_).first->second;
    const int descriptor = table.open_one(file);
    ::fcntl(descriptor, F_SETFD, FD_CLOEXEC);
    if (file.kind == OpenFile::Kind::pipe || file.kind == OpenFile::Kind::unlinked) {
      nameless_[shared.file] = descriptor;
    }
    return descriptor;
  }

  static int reopen(int descriptor, const OpenFile& file) {
    const image::ShortText link("/proc/self/fd/{}", descriptor);
    const int flags = (file.status_flags & O_ACCMODE) | O_NONBLOCK | O_CLOEXEC;
    const int opened =
        checked(::open(link.c_str(), flags), "share a pipe or an unlinked file again");
    ::lseek(opened, static_cast<off_t>(file.position), SEEK_SET);
    return opened;
  }

  const Manifest& manifest_;
  const std::vector<image::Description>& images_;
  int shard_;
  std::map<std::uint32_t, image::DescriptorTable> tables_;  // By member.
  std::map<std::uint32_t, int> descriptions_;
  std::map<std::uint32_t, int> nameless_;  // By file: a descriptor of a pipe or an unlinked file.
};

}  // namespace

std::vector<OpenedFile> open_shared_files(const Manifest& manifest,
                                          const std::vector<image::Description>& images,
                                          int shard) {
  return SharedFiles(manifest, images, shard).open_all();
}

}  // namespace tocsin::snapshot::family
