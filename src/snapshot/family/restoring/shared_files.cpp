#include "snapshot/family/restoring/shared_files.hpp"

#include <fcntl.h>

#include <algorithm>
#include <map>

#include "base/error.hpp"
#include "snapshot/image/proc.hpp"
#include "snapshot/image/restore_descriptors.hpp"
#include "snapshot/image/restore_streams.hpp"
#include "snapshot/image/shared_memory.hpp"

namespace tocsin::snapshot::family {
namespace {

using image::OpenFile;

class SharedFiles {
 public:
  SharedFiles(const Manifest& manifest, const std::vector<image::Description>& images, int shard)
      : manifest_(manifest), images_(images), shard_(shard) {}

  FamilyFiles open_all() {
    open_descriptors();
    std::map<image::Inode, std::vector<OpenedFile>> mappers;
    for (std::uint32_t member = 0; member < images_.size(); ++member) {
      for (int index = 0; const image::MappedFile& file : images_[member].mapped_files) {
        if (file.is_nameless()) mappers[file.nameless].push_back({member, index});
        ++index;
      }
    }
    for (const auto& [inode, list] : mappers) open_memory(inode, list);
    return std::move(opened_);
  }

 private:
  void open_descriptors() {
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
    for (const SharedDescriptor& shared : manifest_.shared) {
      opened_.descriptors.push_back(
          {shared.member, shared.number, descriptions_[shared.description]});
    }
  }

  // `mappers` lack their descriptor. Memory that only one member has is left to that member.
  void open_memory(image::Inode inode, const std::vector<OpenedFile>& mappers) {
    const image::Description& first = images_[mappers[0].member];
    const std::string name = first.text(first.mapped_files[mappers[0].number].path);
    Descriptor memory;
    for (std::uint32_t member = 0; member < images_.size() && !memory; ++member) {
      if (mappers.size() == 1 && member == mappers[0].member) continue;
      if (const OpenFile* file = image::find_descriptor_of(images_[member], inode, name))
        memory = image::open_shared_memory(descriptor_for(member, *file));
    }
    if (!memory && mappers.size() == 1) return;
    if (!memory) {
      std::uint64_t size = 0;
      for (const OpenedFile& each : mappers)
        size = std::max(size, images_[each.member].mapped_files[each.number].nameless_size);
      memory = image::make_shared_memory(size);
    }
    const int descriptor = memory.release();
    for (const OpenedFile& each : mappers)
      opened_.memories.push_back({each.member, each.number, descriptor});
  }

  // Opens a member's descriptor here, unless that has been done because it is shared.
  int descriptor_for(std::uint32_t member, const OpenFile& file) {
    for (const OpenedFile& each : opened_.descriptors) {
      if (each.member == member && each.number == file.number) return each.descriptor;
    }
    opened_.descriptors.push_back({member, file.number, open_for(member, file)});
    return opened_.descriptors.back().descriptor;
  }

  int open_for(std::uint32_t member, const OpenFile& file) {
    auto& table = tables_.try_emplace(member, images_[member], shard_).first->second;
    const int descriptor = table.open_one(file);
    ::fcntl(descriptor, F_SETFD, FD_CLOEXEC);
    return descriptor;
  }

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
    if (file.kind == OpenFile::Kind::socket_pair) return open_sockets(shared);
    const auto made = nameless_.find(shared.file);
    if (made != nameless_.end()) return reopen(made->second, file);

    const int descriptor = open_for(shared.member, file);
    if (file.kind == OpenFile::Kind::pipe || file.kind == OpenFile::Kind::unlinked) {
      nameless_[shared.file] = descriptor;
    }
    return descriptor;
  }

  // The two ends of a pair count as one file, with two descriptions.
  int open_sockets(const SharedDescriptor& shared) {
    const auto peer = std::ranges::find_if(manifest_.shared, [&](const SharedDescriptor& other) {
      return other.file == shared.file && other.description != shared.description &&
             original_of(other).kind == OpenFile::Kind::socket_pair;
    });
    if (peer == manifest_.shared.end()) return open_for(shared.member, original_of(shared));
    const auto [own_end, other_end] =
        image::make_stream({&images_[shared.member], &original_of(shared)},
                           {&images_[peer->member], &original_of(*peer)});
    descriptions_[peer->description] = other_end;
    return own_end;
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
  FamilyFiles opened_;
  std::map<std::uint32_t, image::DescriptorTable> tables_;  // By member.
  std::map<std::uint32_t, int> descriptions_;
  std::map<std::uint32_t, int> nameless_;  // By file: a descriptor of a pipe or an unlinked file.
};

}  // namespace

FamilyFiles open_shared_files(const Manifest& manifest,
                              const std::vector<image::Description>& images, int shard) {
  return SharedFiles(manifest, images, shard).open_all();
}

}  // namespace tocsin::snapshot::family
