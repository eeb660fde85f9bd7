#include "snapshot/files/undo/folder_orders.hpp"

#include <dirent.h>
#include <linux/magic.h>
#include <sys/vfs.h>

#include <algorithm>
#include <unordered_map>

#include "base/checksum.hpp"
#include "snapshot/files/journal/left_folders.hpp"
#include "snapshot/files/recording/other_names.hpp"
#include "snapshot/files/undo/lists.hpp"

namespace tocsin::snapshot::files {
namespace {

constexpr std::string_view list_name = "orders";  // The newest come first.
constexpr std::size_t entries_max = 400'000;      // Of one folder, so that they fit in a record.
constexpr std::size_t keys_max = 1 << 20;         // Of all folders.

struct Order {
  std::uint64_t folder = 0;
  std::vector<std::uint64_t> keys;

  static auto fields(auto& self) { return std::tie(self.folder, self.keys); }
};

std::uint64_t checksum_of(const FolderEntry& entry) {
  return checksum(std::as_bytes(std::span(entry.name)));
}

std::uint64_t key_of(const FolderEntry& entry) { return checksum_of(entry) + entry.inode; }

// Gives the entries that have one of the `keys` the order of those, among the places that they
// have.
bool arrange_by(const std::vector<std::uint64_t>& keys, std::vector<FolderEntry>& entries,
                std::uint64_t (*key_for)(const FolderEntry&)) {
  std::unordered_map<std::uint64_t, std::size_t> ranks;
  for (const std::uint64_t key : keys) ranks.emplace(key, ranks.size());
  std::vector<std::pair<std::size_t, std::size_t>> known;  // A rank and a place.
  for (std::size_t place = 0; place < entries.size(); ++place) {
    const auto rank = ranks.find(key_for(entries[place]));
    if (rank != ranks.end()) known.emplace_back(rank->second, place);
  }
  if (std::ranges::is_sorted(known)) return false;
  auto sorted = known;
  std::ranges::sort(sorted);
  const std::vector<FolderEntry> before = entries;
  for (std::size_t index = 0; index < known.size(); ++index)
    entries[known[index].second] = before[sorted[index].second];
  return true;
}

// A name may lead to a copy by now, so it alone counts. Empty if the kernel has the old order.
std::vector<std::uint64_t> keys_for(const OldOrder& old, std::vector<FolderEntry> entries) {
  std::vector<std::uint64_t> keys;
  if (arrange_by(old.names, entries, checksum_of))
    std::ranges::transform(entries, std::back_inserter(keys), key_of);
  return keys;
}

std::vector<Order> orders_of(const std::map<std::string, OldOrder>& folders) {
  std::vector<Order> orders;
  for (const auto& [path, old] : folders) {
    const std::optional<Status> status = old.names.empty() ? std::nullopt : status_of(path);
    if (status) orders.push_back({status->id.inode, keys_for(old, read_entries(path))});
  }
  return orders;
}

void add_to_list(const Journal& journal, std::vector<Order> renewed) {
  if (renewed.empty()) return;
  edit_list<Order>(journal, journal.path(list_name), [&](std::vector<Order>& orders) {
    std::set<std::uint64_t> outdated;
    for (const Order& order : renewed) outdated.insert(order.folder);
    for (Order& order : orders) {
      if (!outdated.contains(order.folder)) renewed.push_back(std::move(order));
    }
    orders.clear();
    std::size_t count = 0;
    for (Order& order : renewed) {
      count += order.keys.size();
      if (!order.keys.empty() && count <= keys_max) orders.push_back(std::move(order));
    }
  });
}

}  // namespace

std::vector<FolderEntry> read_entries(const std::string& folder) {
  const FolderStream stream = open_to_list(folder);
  if (!stream) return {};
  std::vector<FolderEntry> entries;
  while (const dirent* entry = (errno = 0, ::readdir(stream.get()))) {
    if (entries.size() == entries_max) return {};
    entries.push_back({entry->d_name, entry->d_ino, entry->d_type});
  }
  if (errno != 0) return {};
  return entries;
}

std::optional<std::uint64_t> hash_of_names(const std::string& folder) try {
  std::uint64_t sum = 0;
  for (const std::string& name : list_folder(ShortPath(folder).c_str())) {
    if (!is_hidden_from_job(folder, name) && !is_hidden_until_closed(join(folder, name)))
      sum += checksum_of({name});
  }
  return sum;
} catch (const Error&) {
  return std::nullopt;
}

bool needs_old_order(const std::string& folder) {
  const ShortPath path(folder);
  struct statfs found {};
  return ::statfs(path.c_str(), &found) == 0 && found.f_type != EXT4_SUPER_MAGIC &&
         (found.f_type == NFS_SUPER_MAGIC || !is_networked(path.c_str()));
}

void FolderOrders::publish(const Journal& journal, const std::map<std::string, OldOrder>& folders) {
  add_to_list(journal, orders_of(folders));
}

void FolderOrders::write_draft(const Journal& journal,
                               const std::map<std::string, OldOrder>& folders,
                               const std::string& draft) {
  if (folders.empty()) return;
  FolderOrders published;
  published.add_those_of(journal);
  std::vector<Order> news = orders_of(folders);
  std::erase_if(
      news, [&](const Order& order) { return order.keys.empty() && !published.has(order.folder); });
  if (!news.empty())
    edit_list<Order>(journal, draft, [&](std::vector<Order>& orders) { orders = news; });
}

void FolderOrders::publish_drafts(const Journal& journal, const std::vector<std::string>& drafts) {
  std::vector<Order> renewed;
  for (const std::string& draft : drafts)
    std::ranges::move(read_list<Order>(draft), std::back_inserter(renewed));
  add_to_list(journal, std::move(renewed));
  for (const std::string& draft : drafts) ::unlink(draft.c_str());
}

// Folders of two file systems may have one number, but then their keys differ.
void FolderOrders::add_those_of(const Journal& journal) {
  for (const Order& order : read_list<Order>(journal.path(list_name)))
    std::ranges::copy(order.keys, std::back_inserter(keys_[order.folder]));
}

bool FolderOrders::arrange(std::uint64_t folder, std::vector<FolderEntry>& entries) const {
  return has(folder) && arrange_by(keys_.at(folder), entries, key_of);
}

OldOrder FolderOrders::order_of(const std::string& folder) const {
  std::vector<FolderEntry> entries = read_entries(folder);
  if (const std::optional<Status> status = cached_status_of(folder))
    arrange(status->id.inode, entries);
  OldOrder order{folder};
  std::ranges::transform(entries, std::back_inserter(order.names), checksum_of);
  return order;
}

}  // namespace tocsin::snapshot::files
