#include "snapshot/files/recording/carried_files.hpp"

#include <unistd.h>

#include <algorithm>
#include <ranges>

#include "snapshot/files/journal/left_folders.hpp"
#include "snapshot/files/recording/carried_entry.hpp"

namespace tocsin::snapshot::files {
namespace {

bool holds_no_data(const Status& status) {
  return status.is_folder() || status.is_symbolic_link() || status.is_pipe();
}

// Whether a new file can stand for it.
bool can_be_copied(const std::string& path, const Status& status) {
  return status.links == 1 && ::access(path.c_str(), R_OK) == 0 &&
         flags_of(path.c_str()).value_or("0") == "0";
}

}  // namespace

void CarriedFiles::on_new_plan(const Quiesce& plan) {
  plan_ = plan;
  sharing_.clear();
  held_.clear();
}

void CarriedFiles::restore(std::span<const NodeRecord> records) {
  held_.clear();
  for (const NodeRecord& record : records) {
    for (const CarriedEntry& entry : record.local.carried) {
      if (entry.is_regular() && !journals_.is_ignored(entry.path)) held_.insert(entry.path);
    }
  }
}

// Nodes that share a disk, or began on one, may share its files too, and a copy would part them. A
// job of one host can resume on another only if its working folder is on a file server.
CarriedFiles::Sharing CarriedFiles::find_sharing(const std::string& path,
                                                 const NodeRecord& record) const {
  if (plan_.hosts.size() == 1 && plan_.blocks.size() == 1 && exemptions_.may_be_cleaned(path))
    return Sharing::by_none;
  if (journals_.find_for(path) == &journals_.home() ||
      (!journals_.home().is_networked() && !residents_.is_disk_per_host(path)))
    return Sharing::by_any;
  // Both counts include the node's own host. A live one whose list is missing may have any disk.
  const auto has_present_disk = [&](NodeId host) {
    const std::optional<Disks> disks = residents_.disks_of(host);
    return !disks || !disks->differ_at(path, record.present_disks);
  };
  const auto had_first_disk = [&](const Quiesce::Block& block) {
    const std::optional<Disks> disks = residents_.disks_of(block.node);
    return disks && !disks->differ_at(path, record.first_disks);
  };
  return std::ranges::count_if(plan_.hosts, has_present_disk) > 1 ||
                 std::ranges::count_if(plan_.blocks, had_first_disk) > 1
             ? Sharing::by_some
             : Sharing::by_none;
}

bool CarriedFiles::list_entries(NodeRecord& record) {
  using enum CarriedEntry::Role;
  bool is_complete = true;
  std::vector<std::tuple<std::string, Status, Sharing>> found;
  std::set<std::uint64_t> tied_devices;  // The node cannot leave these, so they need no list.
  for (const OwnedPath& owned : record.local.owned) {
    const std::optional<Status> status = status_of(owned.path);
    if (!status || !(status->is_regular() || holds_no_data(*status))) continue;
    const auto [sharing, is_new] = sharing_.try_emplace(
        {record.node, status->id.device, exemptions_.may_be_cleaned(owned.path)});
    if (is_new) sharing->second = find_sharing(owned.path, record);
    if (status->is_regular() && sharing->second != Sharing::by_none) {
      if (sharing->second == Sharing::by_any) tied_devices.insert(status->id.device);
    } else if (status->is_regular() &&
               !(exemptions_.may_be_carried(owned.path) && can_be_copied(owned.path, *status))) {
      is_complete = false;
    } else {
      found.emplace_back(owned.path, *status, sharing->second);
    }
  }

  std::map<std::string, CarriedEntry> entries;
  for (const auto& [path, status, sharing] : found) {
    if (sharing == Sharing::by_any && tied_devices.contains(status.id.device)) continue;
    CarriedEntry& entry = entries[path] = describe_entry(path, status);
    // The job can only have tried to change another user's folder.
    if (!status.is_folder() || status.attributes.owner == ::geteuid() || ::geteuid() == 0)
      entry.role = sharing == Sharing::by_any ? on_any_disk : on_own_disk;
    if (const Journal* journal = journals_.find_for(path)) entry.journal = journal->folder();
    for (std::string above = parent_of(path); above != "/" && !entries.contains(above);
         above = parent_of(above)) {
      if (const std::optional<Status> folder = status_of(above))
        entries[above] = describe_entry(above, *folder);
    }
  }
  std::uint64_t offset = 0;
  for (CarriedEntry& entry : entries | std::views::values) {
    entry.offset = std::exchange(offset, offset + entry.size);
    record.local.carried.push_back(std::move(entry));
  }
  return is_complete;
}

std::vector<CarriedSize> CarriedFiles::pack(std::span<NodeRecord> records) {
  // A host that has joined may have left its list since.
  std::erase_if(sharing_, [](const auto& known) { return known.second == Sharing::by_any; });
  bool is_complete = true;
  for (NodeRecord& record : records) {
    record.local.writer = journals_.home().writer();
    is_complete &= list_entries(record);
  }
  is_complete ? restore(records) : cancel(records);
  std::vector<CarriedSize> shards;
  for (const NodeRecord& record : records) {
    if (const auto size = size_of_shard(record.local.carried))
      shards.push_back({record.node, *size});
  }
  return shards;
}

void CarriedFiles::cancel(std::span<NodeRecord> records) {
  held_.clear();
  for (NodeRecord& record : records)
    std::erase_if(record.local.carried, std::mem_fn(&CarriedEntry::is_regular));
}

bool CarriedFiles::leaves_behind(const std::string& path) const {
  if (held_.contains(path)) return false;
  const bool is_link = read_link(path).has_value();
  const Status status = is_link ? Status{} : cached_status_of(path).value_or(Status{});
  return status.is_regular() ||
         ((is_link || holds_no_data(status)) && !residents_.disks().is_local(path) &&
          !left_folders().is_hidden(path));
}

}  // namespace tocsin::snapshot::files
