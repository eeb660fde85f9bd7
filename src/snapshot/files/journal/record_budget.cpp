#include "snapshot/files/journal/record_budget.hpp"

#include <sys/statvfs.h>

#include <algorithm>
#include <ranges>

namespace tocsin::snapshot::files {
namespace {

constexpr std::uint64_t bytes_max = 16 << 20;
constexpr std::uint64_t entry_size_min = 4096;
constexpr std::uint64_t free_parts = 64;

std::uint64_t budget_at(const std::string& folder) {
  struct statvfs disk {};
  ::statvfs(folder.c_str(), &disk);
  std::uint64_t budget = bytes_max;
  if (disk.f_blocks > 0) budget = std::min(budget, disk.f_bavail / free_parts * disk.f_frsize);
  if (disk.f_files > 0) budget = std::min(budget, disk.f_favail / free_parts * entry_size_min);
  return budget;
}

// It stops counting once the size is above `limit`.
std::uint64_t size_of_tree(const std::string& path, std::uint64_t limit) {
  const Status status = cached_status_of(path).value_or(Status{});
  std::uint64_t size = std::max<std::uint64_t>(status.stamp.size, entry_size_min);
  if (!status.is_folder()) return size;
  for (const std::string& name : list_folder(path)) {
    if (size <= limit) size += size_of_tree(join(path, name), limit - size);
  }
  return size;
}

}  // namespace

std::uint64_t RecordBudget::affordable_from(std::span<const Journal* const> journals,
                                            std::uint64_t first, std::uint64_t end) {
  std::erase_if(shares_, [&](const auto& each) { return each.first < first || each.first >= end; });
  if (first >= end) return first;
  const std::uint64_t unmeasured = shares_.empty() ? first : shares_.rbegin()->first + 1;
  // A version without records has its marks all the same.
  shares_.try_emplace(end - 1, static_cast<double>(entry_size_min) / bytes_max);
  for (const Journal* journal : journals) {
    const std::uint64_t budget = budget_at(journal->path()) + 1;
    for (const std::string& folder : journal->versions(unmeasured)) {
      const std::uint64_t version = std::stoull(folder.substr(folder.rfind('/') + 1));
      if (version < end)
        shares_[version] +=
            static_cast<double>(size_of_tree(folder, budget)) / static_cast<double>(budget);
    }
  }
  double total = 0;
  for (const auto& [version, share] : shares_ | std::views::reverse) {
    total += share;
    if (total > 1) return version + 1;
  }
  return first;
}

}  // namespace tocsin::snapshot::files
