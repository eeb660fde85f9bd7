#include "snapshot/files/recording/waived_files.hpp"

#include "base/build_id.hpp"
#include "snapshot/files/recording/input_reading.hpp"

namespace tocsin::snapshot::files {

void WaivedFiles::add(const std::string& path, NodeId node) {
  if (exemptions_.is_only_waived(path)) due_.insert({path, node});
}

void WaivedFiles::before(const change::Change& change, NodeId node) {
  if (const auto* open = std::get_if<change::Open>(&change)) add(open->file, node);
  if (const auto* rename = std::get_if<change::Rename>(&change)) add(rename->to, node);
  if (const auto* remove = std::get_if<change::Remove>(&change)) add(remove->path, node);
}

void WaivedFiles::adopt(std::span<const NodeRecord> records) {
  for (const NodeRecord& record : records) {
    for (const Input& input : record.inputs) {
      if (!exemptions_.is_only_waived(input.path)) continue;
      due_.insert({input.path, record.node});
      editions_[{input.path, record.node}] = input.edition;
    }
  }
}

void WaivedFiles::save(std::span<const HeldFile> held, std::span<NodeRecord> records) {
  // The ranks are parked, so only small files are read, and not all of them if there are many.
  constexpr std::uint64_t read_size_max = 64 << 10;
  int reads_left = 1024;
  std::set<Key> still_held;
  for (const HeldFile& file : held) {
    if (!file.is_executable) add(file.path, file.node);
    if (file.may_write && due_.contains({file.path, file.node}))
      still_held.insert({file.path, file.node});
  }
  for (const Key& key : std::exchange(due_, std::move(still_held))) {
    std::optional<image::FileEdition> found = edition_at(key.first);
    const image::FileEdition old = editions_[key];
    if (found && found->has_stamp_of(old) && old.is_settled != 0) continue;
    editions_.erase(key);
    if (!found) continue;
    const Descriptor file = reads_left-- > 0 ? open_to_read(key.first) : Descriptor();
    if (file && is_elf_file(file.get())) continue;
    if (file && found->size <= read_size_max)
      found->checksum = image::FileChecksum::of(file.get(), found->size);
    editions_[key] = *found;
  }
  for (NodeRecord& record : records) {
    for (const auto& [key, edition] : editions_) {
      if (key.second == record.node)
        record.inputs.push_back({.path = key.first, .edition = edition});
    }
  }
}

}  // namespace tocsin::snapshot::files
