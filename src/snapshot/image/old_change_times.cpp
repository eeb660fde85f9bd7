#include "snapshot/image/old_change_times.hpp"

#include <algorithm>

#include "snapshot/image/renewals.hpp"

namespace tocsin::image {
namespace {

// The device is left out, since each host numbers its devices for itself.
struct State {
  std::uint64_t inode = 0;
  std::int64_t changed_ns = 0;

  friend bool operator==(const State&, const State&) = default;
};

struct Alias {
  State real;
  std::int64_t known_ns = 0;
};

constexpr std::size_t table_size = 4 * renewals_max;
std::array<std::array<Alias, table_size>, 2> tables;  // Restores take them in turn.
std::span<Alias> aliases;                             // The newest come first.

std::int64_t known_time(std::uint64_t inode, std::int64_t real_ns) {
  const auto found = std::ranges::find(aliases, State{inode, real_ns}, &Alias::real);
  return found != aliases.end() ? found->known_ns : real_ns;
}

}  // namespace

void renew_old_change_times() {
  const std::span<Alias> table = tables[aliases.data() == tables[0].data() ? 1 : 0];
  std::size_t count = 0;
  const auto add = [&](const Alias& alias) {
    if (count < table_size) table[count++] = alias;
  };
  for_each_renewal([&](const Renewal& renewal) {
    if (!renewal.has_new_change_time()) return;
    add({{renewal.after.number, renewal.changed_after_ns},
         known_time(renewal.before.number, renewal.changed_before_ns)});
  });
  std::ranges::for_each(aliases, add);
  aliases = table.first(count);
}

bool has_old_change_times() { return !aliases.empty(); }

void show_old_change_time(struct stat& status) { show_change_time(status, known_time); }

void show_old_change_time(struct statx& status) { show_change_time(status, known_time); }

}  // namespace tocsin::image
