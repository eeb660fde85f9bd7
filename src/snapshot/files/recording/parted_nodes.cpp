#include "snapshot/files/recording/parted_nodes.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>

#include "base/wire.hpp"

namespace tocsin::snapshot::files {
namespace {

// A list is a series of paths, each after one of these and before a zero byte.
constexpr char added = '+';
constexpr char removed = '-';

std::string item(char sign, const std::string& path) { return sign + path + '\0'; }

// Closing the file sends the items to its server.
void append(const std::string& list, const std::string& items) {
  const Descriptor file(open_undelegated(list, O_WRONLY | O_CREAT | O_APPEND));
  std::ignore = ::write(file.get(), items.data(), items.size());
}

// Of the node whose list that is.
std::optional<Disks> read_first_disks(const std::string& list) {
  const std::size_t node = std::strtoul(&list[list.find('.', list.rfind('/')) + 1], nullptr, 10);
  const std::string path = join(parent_of(list), fmt::format("first.{}", node));
  const Descriptor file(open_undelegated(path, O_RDONLY));
  const std::optional<Status> status = file ? status_of(file.get()) : std::nullopt;
  if (!status) return std::nullopt;
  return wire::decode<Disks>(read_at(file.get(), 0, status->stamp.size, path));
}

}  // namespace

void PartedNodes::restore(std::span<const NodeRecord> records, std::uint64_t round) {
  round_ = round;
  for (const auto& [node, resident] : std::exchange(by_node_, {})) ::unlink(resident.list.c_str());
  for (const NodeRecord& record : records) {
    const std::string folder =
        home_.path(fmt::format("parted.{}-{:016x}", job_name(job_), record.first_disks.machine()));
    ::mkdir(folder.c_str(), S_IRWXU);
    const std::string first = join(folder, fmt::format("first.{}", index_of(record.node)));
    const Bytes disks = wire::encode(record.first_disks);
    if (const Descriptor file{open_undelegated(first, O_WRONLY | O_CREAT)})
      std::ignore = ::write(file.get(), disks.data(), disks.size());
    by_node_[record.node].first_disks = record.first_disks;
    std::string items;
    for (const OwnedPath& owned : record.local.owned) items += item(added, owned.path);
    const std::string name = fmt::format("{}.{}.{}", round, index_of(record.node), index_of(host_));
    append(by_node_[record.node].list = join(folder, name), items);
  }
}

std::vector<PartedNodes::Sibling> PartedNodes::find_siblings(const Resident& resident) const {
  std::vector<Sibling> siblings;
  for (std::string& list :
       Journal::files_in(parent_of(resident.list), fmt::format("{}.", round_))) {
    if (list == resident.list) continue;
    const NodeId host = node_at(std::strtoul(&list[list.rfind('.') + 1], nullptr, 10));
    std::optional<Disks> disks = residents_.disks_of(host);
    if (!disks || !disks->differ_anywhere(residents_.disks())) continue;
    Disks first_disks = read_first_disks(list).value_or(resident.first_disks);
    siblings.push_back({std::move(list), std::move(*disks), std::move(first_disks)});
  }
  return siblings;
}

void PartedNodes::Sibling::catch_up() {
  const Descriptor file(open_undelegated(list, O_RDONLY));
  const std::uint64_t size = file ? status_of(file.get()).value_or(Status{}).stamp.size : 0;
  if (size <= read_size) return;
  const Bytes bytes = read_at(file.get(), read_size, size - read_size, list);
  std::string_view rest(reinterpret_cast<const char*>(bytes.data()), bytes.size());
  for (std::size_t end = 0; (end = rest.find('\0', 1)) != rest.npos; rest.remove_prefix(end + 1)) {
    const std::string path(rest.substr(1, end - 1));
    if (rest.front() == added) {
      paths.insert(path);
    } else {
      paths.erase(path);
    }
    read_size += end + 1;
  }
}

bool PartedNodes::are_parted_at(const std::string& path, const Resident& resident,
                                const Sibling& sibling) const {
  return sibling.disks.differ_at(path, residents_.disks()) &&
         !sibling.first_disks.differ_at(path, resident.first_disks);
}

void PartedNodes::check_open(const change::Open& open, Resident& resident) const {
  for (Sibling& sibling : *resident.siblings) {
    if (!are_parted_at(open.file, resident, sibling) || exemptions_.covers(open.file)) continue;
    sibling.catch_up();
    bool is_missed = (open.flags & O_TRUNC) == 0 && sibling.paths.contains(open.file) &&
                     !cached_status_of(open.file).value_or(Status{}).is_folder();
    for (std::string above = parent_of(open.file); above != "/" && !cached_status_of(above);
         above = parent_of(above))
      is_missed |= sibling.paths.contains(above);
    if (!is_missed) continue;
    throw Error(fmt::format(
        "it needs {}, which a rank of its first host has on another disk now\n"
        "  Pass files between nodes through a file system that all share. If each host may have "
        "its own, name it with --same-files.",
        open.file));
  }
}

void PartedNodes::before(const change::Change& change, NodeId node) {
  const auto found = by_node_.find(node);
  if (found == by_node_.end()) return;
  Resident& resident = found->second;
  if (!resident.siblings) resident.siblings = find_siblings(resident);
  const std::span<Sibling> siblings = *resident.siblings;
  const auto note = [&](char sign, const std::string& path) {
    const auto lacks_it = [&](const Sibling& each) { return are_parted_at(path, resident, each); };
    if (std::ranges::any_of(siblings, lacks_it)) append(resident.list, item(sign, path));
  };
  if (const auto* open = std::get_if<change::Open>(&change)) {
    check_open(*open, resident);
    if ((open->flags & O_CREAT) != 0 &&
        ((open->flags & O_ACCMODE) == O_WRONLY || !cached_status_of(open->file)))
      note(added, open->file);
  } else if (const auto* create = std::get_if<change::Create>(&change)) {
    note(added, create->path);
  } else if (const auto* removal = std::get_if<change::Remove>(&change)) {
    note(removed, removal->path);
  } else if (const auto* rename = std::get_if<change::Rename>(&change)) {
    if (!rename->exchanges) note(removed, rename->path);
    note(added, rename->to);
  }
}

}  // namespace tocsin::snapshot::files
