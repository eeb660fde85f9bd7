#include "snapshot/files/recording/local_links.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <filesystem>
#include <ranges>

#include "base/build_id.hpp"
#include "snapshot/files/recording/input_reading.hpp"
#include "snapshot/files/recording/path_walk.hpp"

namespace tocsin::snapshot::files {
namespace {

// All hosts are taken to have these alike, such as /scratch. Root's own job is another matter.
bool is_installed_link(const std::string& path) {
  const std::optional<Status> status = status_of(path);
  return status && status->attributes.owner == 0 && (::geteuid() != 0 || parent_of(path) == "/");
}

// Programs and libraries have checks of their own.
bool is_software(const std::string& path) {
  return is_installed(path) || is_elf_file(open_to_read(path).get());
}

}  // namespace

void LocalLinks::before(const change::Change& change, NodeId node) {
  if (const auto* open = std::get_if<change::Open>(&change)) {
    if (is_kernel_interface(open->file) || exemptions_.covers(open->file)) return;
    const std::string given = open->as_given();
    // A guest may lack a link that its first host had.
    if ((residents_.has_guests() && !known_.empty()) ||
        std::filesystem::path(given).lexically_normal() != open->file)
      before_following(given, node);
  } else if (const auto* rename = std::get_if<change::Rename>(&change)) {
    before_replacing(rename->path, node);
    before_replacing(rename->to, node);
  } else if (const auto* removal = std::get_if<change::Remove>(&change)) {
    before_replacing(removal->path, node);
  } else if (const auto* create = std::get_if<change::Create>(&change)) {
    if (!create->folder_mode) before_replacing(create->path, node);
  }
}

void LocalLinks::before_following(const std::string& path, NodeId node) {
  if (!path.starts_with('/') || is_kernel_interface(path)) return;
  const std::vector<std::string> passed = walk_path(path);
  for (const std::string& entry : passed) {
    if (!residents_.disks().is_local(entry) || is_kernel_interface(entry) ||
        may_pass(entry, node) || exemptions_.covers(entry) || is_software(passed.back()))
      continue;
    throw Error(fmt::format(
        "{} here is another link than the rank had on its first host, or may be\n"
        "  Put the rank's number in the name, or give the job spares. If any host's link will do, "
        "name its folder with --same-files.",
        entry));
  }
}

bool LocalLinks::may_pass(const std::string& entry, NodeId node) {
  const std::optional<std::string> target = read_link(entry);
  const auto known = known_.find({entry, node});
  if (known != known_.end()) {
    if (known->second.target == target) return true;
    if (known->second.is_displaced || residents_.is_guest(node, entry)) return false;
    known_.erase(known);
  }
  if (!target) return true;
  if (!owned_.belongs_to(entry, node)) {
    if (owned_.belongs_to_stranger(entry, node)) return false;
    if (is_installed_link(entry)) return true;
    const StagedEntry* staged = staged_.find(node, entry);
    if (residents_.is_guest(node, entry) &&
        (staged == nullptr || !staged->is_link() || staged->contents != target))
      return false;
  }
  known_[{entry, node}] = {entry, *target};
  return true;
}

void LocalLinks::before_replacing(const std::string& path, NodeId node) {
  if (!residents_.disks().is_local(path)) return;
  if (const auto target = owned_.belongs_to_stranger(path, node) ? read_link(path) : std::nullopt) {
    for (const NodeId other : residents_.first_disks() | std::views::keys) {
      if (owned_.belongs_to(path, other))
        known_.try_emplace({path, other}, KnownLink{path, *target});
    }
  }
  for (auto each = known_.lower_bound({path, NodeId{}});
       each != known_.end() && each->first.first.starts_with(path);) {
    const auto& [link, other] = each->first;
    const bool is_changed = is_at_or_under(link, path);
    const bool is_stranger = residents_.are_apart(node, other, link);
    each->second.is_displaced |= is_changed && is_stranger;
    each = is_changed && !is_stranger ? known_.erase(each) : std::next(each);
  }
}

void LocalLinks::save(NodeRecord& record) const {
  for (const auto& [key, link] : known_) {
    if (key.second == record.node) record.links.push_back(link);
  }
}

void LocalLinks::restore(std::span<const NodeRecord> records) {
  known_.clear();
  for (const NodeRecord& record : records) {
    for (const KnownLink& link : record.links) known_[{link.path, record.node}] = link;
  }
}

}  // namespace tocsin::snapshot::files
