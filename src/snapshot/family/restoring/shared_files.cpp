#include "snapshot/family/restoring/shared_files.hpp"

#include <fcntl.h>

#include <algorithm>
#include <map>
#include <set>

#include "base/error.hpp"
#include "snapshot/image/mapped_files.hpp"
#include "snapshot/image/proc.hpp"
#include "snapshot/image/restore_descriptors.hpp"
#include "snapshot/image/restore_locks.hpp"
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
      for (const OpenFile& file : images_[member].open_files) {
        if (file.kind == OpenFile::Kind::epoll) add_files_of_relatives(member, file);
      }
      for (int index = 0; const image::MappedFile& file : images_[member].mapped_files) {
        if (file.is_nameless()) mappers[file.nameless].push_back({member, index});
        ++index;
      }
    }
    const bool has_room = has_room_for(mappers.size());
    const auto needs_descriptor = [this](const OpenedFile& mapper) {
      return images_[mapper.member].mapped_files[mapper.number].needs_descriptor != 0;
    };
    for (const auto& [inode, list] : mappers) {
      if (has_room || std::ranges::any_of(list, needs_descriptor)) open_memory(inode, list);
    }
    // A lock whose descriptor is still open comes back with that, though without its mapping.
    const bool can_tie = has_room_for(mappers.size() + 2 * manifest_.locked_mappings.size());
    for (const LockedMapping& mapping : manifest_.locked_mappings) {
      if (can_tie || !mapping.open) open_locked(mapping);
    }
    if (can_tie) tie_inherited_mappings();
    return std::move(opened_);
  }

 private:
  // A member has each memory open twice while it is restored.
  [[nodiscard]] bool has_room_for(std::size_t memory_count) const {
    constexpr std::size_t spare_count = 64;
    const std::size_t common_count = descriptions_.size() + 2 * memory_count + spare_count;
    return std::ranges::all_of(images_, [&](const image::Description& image) {
      return std::cmp_less(common_count + image.open_files.size(), ::sysconf(_SC_OPEN_MAX));
    });
  }

  // Each worker of a pool may have opened the same inputs for itself. One process could not hold
  // all of those, so they are left to their members.
  [[nodiscard]] std::vector<SharedDescriptor> list_what_members_cannot_open() const {
    std::map<std::uint32_t, std::set<std::uint32_t>> holders;
    for (const SharedDescriptor& shared : manifest_.shared)
      holders[shared.description].insert(shared.member);
    std::vector<SharedDescriptor> list = manifest_.shared;
    std::erase_if(list, [&](const SharedDescriptor& shared) {
      const OpenFile& file = original_of(shared);
      return holders[shared.description].size() == 1 && file.kind == OpenFile::Kind::named &&
             file.other < 0;
    });
    return list;
  }

  void open_descriptors() {
    // A reader's image has the unread bytes of a pipe. The rank's was written last, so it knows
    // best whether standard input has ended.
    std::vector<SharedDescriptor> order = list_what_members_cannot_open();
    std::ranges::stable_sort(order, {}, [this](const SharedDescriptor& shared) {
      const int access = original_of(shared).status_flags & O_ACCMODE;
      return std::tuple(original_of(shared).kind == OpenFile::Kind::listener, access == O_WRONLY,
                        access != O_RDONLY, shared.member != manifest_.rank);
    });
    std::map<const OpenFile*, int> by_original;
    for (const SharedDescriptor& shared : order) {
      if (descriptions_.contains(shared.description)) continue;
      // The manifest does not say which of the rank's own descriptors are duplicates.
      const auto [known, is_new] = by_original.try_emplace(&original_of(shared));
      if (is_new) known->second = open(shared);
      descriptions_[shared.description] = known->second;
    }
    for (const SharedDescriptor& shared : order) {
      opened_.descriptors.push_back(
          {shared.member, shared.number, descriptions_[shared.description]});
    }
  }

  // To an epoll set, if those relatives lack the set and so cannot add them.
  void add_files_of_relatives(std::uint32_t member, const OpenFile& set) {
    for (const auto& interest : images_[member].array<OpenFile::Interest>(set.details)) {
      const std::vector<Member>& members = manifest_.members;
      const std::uint32_t holder =
          std::ranges::find(members, interest.relative, &Member::pid) - members.begin();
      const OpenFile* file =
          holder < members.size() ? images_[holder].find_open_file(interest.holder) : nullptr;
      // A pidfd cannot be opened until its process has been made.
      if (file == nullptr || file->kind == OpenFile::Kind::process) continue;
      const int descriptor = descriptor_for(member, set);
      const auto is_holders_set = [&](const OpenedFile& each) {
        return each.member == holder && each.descriptor == descriptor;
      };
      if (std::ranges::any_of(opened_.descriptors, is_holders_set)) continue;
      image::add_to_epoll_set(descriptor, descriptor_for(holder, *file), interest);
      // This has made the other end too.
      const bool is_stream =
          file->kind == OpenFile::Kind::pipe || file->kind == OpenFile::Kind::socket_pair;
      if (is_stream && file->other >= 0)
        descriptor_for(holder, *images_[holder].find_open_file(file->other));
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

  // The regions of those views, but for the ones whose origin is known already.
  [[nodiscard]] std::vector<OpenedFile> regions_of(const LockedMapping& mapping) const {
    std::vector<OpenedFile> found;
    for (const auto& [member, file_address] : mapping.views) {
      const image::Description& image = images_[member];
      for (int index = 0; index < std::ssize(image.regions); ++index) {
        const image::Region& region = image.regions[index];
        if (region.kind == image::Region::Kind::file && region.descriptor < 0 &&
            region.file_address() == file_address &&
            image.text(image.mapped_files[region.file].path) == mapping.path)
          found.push_back({member, index});
      }
    }
    return found;
  }

  void open_locked(const LockedMapping& mapping) {
    const std::vector<OpenedFile> regions = regions_of(mapping);
    if (regions.empty()) return;
    int descriptor = -1;
    if (const auto& open = mapping.open) {
      const OpenFile& file = original_of({open->member, open->number});
      // It is the caller's, or a second one of a nameless file, which the first has to make.
      if (file.other >= 0) return;
      descriptor = descriptor_for(open->member, file);
    } else {
      descriptor = open_anew(mapping, regions).release();
      if (descriptor < 0) return;
      image::take_locks(mapping.locks, mapping.path, descriptor);
    }
    for (const OpenedFile& each : regions)
      opened_.origins.push_back({each.member, each.number, descriptor});
  }

  // Empty for a nameless file of which no member has a descriptor, so that none can meet its lock.
  Descriptor open_anew(const LockedMapping& mapping, const std::vector<OpenedFile>& regions) {
    const image::Description& first = images_[regions[0].member];
    const image::MappedFile& file = first.mapped_files[first.regions[regions[0].number].file];
    if (file.is_nameless()) {
      for (std::uint32_t member = 0; member < images_.size(); ++member) {
        if (const auto* open =
                image::find_descriptor_of(images_[member], file.nameless, mapping.path))
          return image::open_shared_memory(descriptor_for(member, *open));
      }
      return {};
    }
    const auto needs_writer = [](const image::Lock& lock) {
      return lock.command == F_OFD_SETLK && lock.is_exclusive != 0;
    };
    const auto is_written = [this](const OpenedFile& each) {
      return images_[each.member].regions[each.number].writes_to_file();
    };
    const bool writes = std::ranges::any_of(mapping.locks, needs_writer) ||
                        std::ranges::any_of(regions, is_written);
    return image::open_mapped_file(first, file, writes ? O_RDWR : O_RDONLY);
  }

  void tie_to_lender(std::uint32_t member, const image::Region& region) {
    const std::vector<Member>& members = manifest_.members;
    const std::uint32_t lender =
        std::ranges::find(members, region.lender, &Member::pid) - members.begin();
    if (lender >= members.size()) throw Error("the process image is malformed (a mapping)");
    open_locked({.path = images_[member].text(images_[member].mapped_files[region.file].path),
                 .views = {{member, region.file_address()}},
                 .open = {{lender, region.lent_descriptor}}});
  }

  // A member may have inherited a mapping, and closed the locked descriptor that another still has.
  void tie_inherited_mappings() {
    for (std::uint32_t member = 0; member < images_.size(); ++member) {
      const image::Description& image = images_[member];
      for (const image::Region& region : image.regions) {
        if (region.lender != 0) tie_to_lender(member, region);
        const OpenFile* file = image.find_open_file(region.descriptor);
        if (file == nullptr || file->locks.size == 0) continue;
        LockedMapping mapping{.path = image.text(image.mapped_files[region.file].path),
                              .open = {{member, region.descriptor}}};
        for (std::uint32_t other = 0; other < images_.size(); ++other)
          mapping.views.push_back({other, region.file_address()});
        open_locked(mapping);
      }
    }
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
