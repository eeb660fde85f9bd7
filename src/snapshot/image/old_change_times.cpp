#include "snapshot/image/old_change_times.hpp"

#include <algorithm>

#include "snapshot/image/renewals.hpp"

namespace tocsin::image {
namespace {

struct Alias {
  Inode inode;
  std::int64_t real_ns = 0;
  std::int64_t known_ns = 0;
  std::uint64_t age = 0;  // In restores.
};

constexpr std::size_t table_size = 4 * renewals_max;
std::array<std::array<Alias, table_size>, 2> tables;  // Restores take them in turn.
std::span<Alias> aliases;                             // Sorted by `number_of`.

std::uint64_t number_of(const Alias& alias) { return alias.inode.number; }

// The device is left out, since each host numbers its devices for itself.
std::int64_t known_time(std::uint64_t inode, std::int64_t real_ns) {
  const auto candidates = std::ranges::equal_range(aliases, inode, {}, number_of);
  const auto found = std::ranges::find(candidates, real_ns, &Alias::real_ns);
  return found != candidates.end() ? found->known_ns : real_ns;
}

}  // namespace

// A file's ctime never comes back, so its new alias replaces its old ones. If the table is full,
// the oldest of the others go.
void renew_old_change_times() {
  const std::span<Alias> table = tables[aliases.data() == tables[0].data() ? 1 : 0];
  std::size_t count = 0;
  for_each_renewal([&](const Renewal& renewal) {
    if (renewal.has_new_change_time() && count < table_size) {
      table[count++] = {renewal.after, renewal.changed_after_ns,
                        known_time(renewal.before.number, renewal.changed_before_ns)};
    }
  });
  const std::span<Alias> renewed = table.first(count);
  std::ranges::sort(renewed, {}, number_of);
  const auto is_superseded = [&](const Alias& old) {
    const auto rivals = std::ranges::equal_range(renewed, number_of(old), {}, number_of);
    return std::ranges::count(rivals, old.inode, &Alias::inode) > 0;
  };
  if (count + aliases.size() > table_size) std::ranges::sort(aliases, {}, &Alias::age);
  for (const Alias& old : aliases) {
    if (count < table_size && !is_superseded(old)) ++(table[count++] = old).age;
  }
  aliases = table.first(count);
  std::ranges::sort(aliases, {}, number_of);
}

bool has_old_change_times() { return !aliases.empty(); }

void show_old_change_time(struct stat& status) { show_change_time(status, known_time); }

void show_old_change_time(struct statx& status) { show_change_time(status, known_time); }

}  // namespace tocsin::image
