#include "store/memory/spare_memory.hpp"

#include <algorithm>
#include <array>
#include <fstream>
#include <optional>
#include <string>
#include <vector>

namespace tocsin::store {
namespace {

namespace fs = std::filesystem;

constexpr std::int64_t wide_margin_divisor = 8;
constexpr std::int64_t narrow_margin_divisor = 32;
constexpr std::int64_t narrow_margin_min = 32 << 20;
constexpr std::int64_t margin_max = std::int64_t{4} << 30;

std::int64_t size_of(Margin margin, std::int64_t limit) {
  const std::int64_t wide = std::min(limit / wide_margin_divisor, margin_max);
  const std::int64_t narrow = std::max(limit / narrow_margin_divisor, narrow_margin_min);
  return margin == Margin::wide ? wide : std::min(wide, narrow);
}

// Empty if the file is missing, or says "max".
std::optional<std::int64_t> read_number(const fs::path& path) {
  std::int64_t number = 0;
  return std::ifstream(path) >> number ? std::optional(number) : std::nullopt;
}

// Zero for one that is missing.
template <std::size_t count>
std::array<std::int64_t, count> read_fields(const fs::path& path,
                                            const std::array<std::string, count>& names) {
  std::array<std::int64_t, count> numbers{};
  std::ifstream file(path);
  for (std::string line; std::getline(file, line);) {
    for (std::size_t index = 0; index < count; ++index) {
      if (line.starts_with(names[index])) numbers[index] = std::atoll(&line[names[index].size()]);
    }
  }
  return numbers;
}

struct CgroupFiles {
  const char* mount;
  const char* limit;
  const char* usage;
  const char* stat_prefix;
};
constexpr CgroupFiles cgroup_v1{"sys/fs/cgroup/memory", "memory.limit_in_bytes",
                                "memory.usage_in_bytes", "total_"};
constexpr CgroupFiles cgroup_v2{"sys/fs/cgroup", "memory.max", "memory.current", ""};

// The machine's memory, or a cgroup's.
struct Bound {
  std::int64_t limit = 0;
  std::int64_t available = 0;
  std::int64_t swap = 0;  // Only for the machine: as much of its swap as the cgroups allow.
};

// This process's own, and all above it.
void for_each_cgroup(const fs::path& root, const auto& visit) {
  // Each line is "number:controllers:path". Version 2 names no controller.
  std::ifstream groups(root / "proc/self/cgroup");
  for (std::string number, controllers, path; std::getline(groups, number, ':') &&
                                              std::getline(groups, controllers, ':') &&
                                              std::getline(groups, path);) {
    if (!controllers.empty() && controllers.find("memory") == std::string::npos) continue;
    const CgroupFiles& files = controllers.empty() ? cgroup_v2 : cgroup_v1;
    for (fs::path group = path;; group = group.parent_path()) {
      visit(files, root / files.mount / group.relative_path());
      if (!group.has_relative_path()) break;
    }
  }
}

std::vector<Bound> read_bounds(const fs::path& root) {
  const auto machine =
      read_fields<3>(root / "proc/meminfo", {"MemTotal:", "MemAvailable:", "SwapTotal:"});
  std::vector<Bound> bounds{{machine[0] << 10, machine[1] << 10, machine[2] << 10}};
  for_each_cgroup(root, [&](const CgroupFiles& files, const fs::path& folder) {
    // Above memory.high the kernel throttles the group until it has reclaimed enough, which may be
    // never.
    const std::int64_t limit = std::min(read_number(folder / files.limit).value_or(INT64_MAX),
                                        read_number(folder / "memory.high").value_or(INT64_MAX));
    if (std::int64_t& swap = bounds.front().swap; swap > 0)
      swap = std::min(swap, read_number(folder / "memory.swap.max").value_or(swap));
    if (limit > INT64_MAX / 2) return;  // So version 1 says that there is none.
    const auto usage = read_number(folder / files.usage);
    // The kernel reclaims the page cache before it kills.
    const std::string prefix = files.stat_prefix;
    const auto [active, inactive] = read_fields<2>(
        folder / "memory.stat", {prefix + "active_file ", prefix + "inactive_file "});
    if (usage) bounds.push_back({limit, limit - std::max(*usage - active - inactive, 0L)});
  });
  return bounds;
}

}  // namespace

std::int64_t spare_memory(const fs::path& root, Margin margin) {
  std::int64_t spare = INT64_MAX;
  for (const Bound& bound : read_bounds(root))
    spare = std::min(spare, bound.available - size_of(margin, bound.limit));
  return spare;
}

std::int64_t memory_limit(const fs::path& root) {
  const std::vector<Bound> bounds = read_bounds(root);
  return std::ranges::min(bounds, {}, &Bound::limit).limit + bounds.front().swap;
}

bool dies_together(const fs::path& root) {
  bool is_set = false;
  for_each_cgroup(root, [&](const CgroupFiles&, const fs::path& folder) {
    is_set |= read_number(folder / "memory.oom.group") == 1;
  });
  return is_set;
}

}  // namespace tocsin::store
