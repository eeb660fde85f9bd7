#include "store/memory/spare_memory.hpp"

#include <algorithm>
#include <fstream>
#include <limits>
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

std::int64_t read_field(const fs::path& path, const std::string& name) {
  std::ifstream file(path);
  std::int64_t number = 0;
  for (std::string key; file >> key >> number && key != name; number = 0) {
    file.ignore(std::numeric_limits<std::streamsize>::max(), '\n');
  }
  return number;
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

void add_cgroup(const fs::path& root, const CgroupFiles& files, fs::path group,
                std::vector<Bound>& bounds) {
  for (;; group = group.parent_path()) {
    const fs::path folder = root / files.mount / group.relative_path();
    auto limit = read_number(folder / files.limit);
    // Above this the kernel throttles the group until it has reclaimed enough, which may be never.
    if (const auto high = read_number(folder / "memory.high"))
      limit = std::min(*high, limit.value_or(*high));
    const std::int64_t swap_max = read_number(folder / "memory.swap.max").value_or(INT64_MAX);
    bounds.front().swap = std::min(bounds.front().swap, swap_max);
    const auto usage = read_number(folder / files.usage);
    if (limit && usage) {
      // The kernel reclaims the page cache before it kills.
      const std::string prefix = files.stat_prefix;
      const std::int64_t cache = read_field(folder / "memory.stat", prefix + "active_file") +
                                 read_field(folder / "memory.stat", prefix + "inactive_file");
      bounds.push_back({*limit, *limit - std::max(*usage - cache, 0L)});
    }
    if (!group.has_relative_path()) return;
  }
}

std::vector<Bound> read_bounds(const fs::path& root) {
  const fs::path machine = root / "proc/meminfo";
  std::vector<Bound> bounds{{read_field(machine, "MemTotal:") << 10,
                             read_field(machine, "MemAvailable:") << 10,
                             read_field(machine, "SwapTotal:") << 10}};
  // Each line is "number:controllers:path". Version 2 names no controller.
  std::ifstream groups(root / "proc/self/cgroup");
  for (std::string number, controllers, path; std::getline(groups, number, ':') &&
                                              std::getline(groups, controllers, ':') &&
                                              std::getline(groups, path);) {
    if (!controllers.empty() && controllers.find("memory") == std::string::npos) continue;
    add_cgroup(root, controllers.empty() ? cgroup_v2 : cgroup_v1, path, bounds);
  }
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

}  // namespace tocsin::store
