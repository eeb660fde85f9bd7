#include "snapshot/image/old_inodes.hpp"

#include <sys/mman.h>
#include <sys/sysmacros.h>

#include <algorithm>
#include <climits>
#include <optional>

#include "snapshot/image/memory_map.hpp"
#include "snapshot/image/proc.hpp"
#include "snapshot/image/renewals.hpp"
#include "snapshot/image/system_call.hpp"

namespace tocsin::image {
namespace {

struct Note {
  int descriptor = -1;
  std::uint64_t address = 0;  // Of mapped code, if there is no descriptor.
  Inode known;
};

struct Alias {
  Inode known;
  Inode real;
};

// As many as an image holds descriptors. Only the pages in use cost memory.
constexpr std::size_t table_size = 1 << 16;
std::array<Note, table_size> note_table;
std::array<std::array<Alias, table_size>, 2> alias_tables;  // Restores take them in turn.
std::span<Note> notes;
std::span<Alias> aliases;
bool is_suspended = false;

// Code whose file had been removed comes back as plain memory, and no longer holds the inode. Its
// number is reserved, by an alias for a file that cannot exist.
constexpr std::uint64_t reserved_bit = 1ULL << 62;
// Aliases of files that are closed by now are kept up to this count, since each slows `stat` down.
constexpr std::size_t closed_count_max = 2 * renewals_max;

Alias reservation_of(Inode known) { return {known, {known.device, known.number ^ reserved_bit}}; }

Inode known_in(std::span<const Alias> table, Inode real) {
  const auto own = std::ranges::find(table, real, &Alias::real);
  if (own != table.end()) return own->known;
  // Its number may stand for another file. It then takes that file's, which may do so in its turn.
  Inode known = real;
  for (std::size_t step = 0; step < table.size(); ++step) {
    const auto rival = std::ranges::find(table, known, &Alias::known);
    if (rival == table.end()) break;
    known = rival->real;
  }
  return known;
}

Inode known_as(Inode real) { return known_in(aliases, real); }

void add(const Note& note) {
  if (notes.size() == table_size) return;  // The image overflows too.
  note_table[notes.size()] = note;
  notes = std::span(note_table).first(notes.size() + 1);
}

// The device in /proc is not always the one that stat gives, so the file or its folder is asked.
std::optional<Inode> inode_of_code(const MapsLine& mapping) {
  static std::array<char, PATH_MAX> path;
  if ((mapping.region.protection & PROT_EXEC) == 0 || !mapping.name.starts_with('/') ||
      mapping.name.starts_with("/memfd:") || is_anonymous_shared(mapping.name))
    return std::nullopt;
  struct stat status {};
  for (std::string_view name = mapping.name; !name.empty();
       name = name.substr(0, name.rfind('/'))) {
    path[name.copy(path.data(), path.size() - 1)] = '\0';
    if (system_call(SYS_stat, path.data(), &status) == 0)
      return Inode{status.st_dev, mapping.inode};
  }
  return std::nullopt;
}

void for_each_code(const auto& action) {
  LineReader lines("/proc/self/maps");
  while (const auto line = lines.next()) {
    const MapsLine mapping = parse_maps_line(*line);
    if (const auto inode = inode_of_code(mapping)) action(mapping.region.range, *inode);
  }
}

// The aliases that come first have priority. Those that change nothing still hold their numbers.
class NewAliases {
 public:
  void add_distinct(const Alias& alias) {
    if (count_ < table_size) table_[count_++] = alias;
  }
  void add(const Alias& alias) {
    const auto is_rival = [&](const Alias& other) {
      return other.known == alias.known || other.real == alias.real;
    };
    if (std::ranges::none_of(table_.first(count_), is_rival)) add_distinct(alias);
  }
  // For a number that has had to stand back, and may have been given to a file meanwhile.
  void keep_meaning_of(Inode real) {
    const Inode known = known_as(real);
    if (known_in(table_.first(count_), real) != known) add({known, real});
  }
  [[nodiscard]] std::span<Alias> finish() const {
    const auto idle = std::ranges::remove_if(
        table_.first(count_), [](const Alias& alias) { return alias.known == alias.real; });
    return table_.first(count_ - idle.size());
  }

 private:
  std::span<Alias> table_ = alias_tables[aliases.data() == alias_tables[0].data() ? 1 : 0];
  std::size_t count_ = 0;
};

void add_code(NewAliases& renewed) {
  for_each_code([&](Range range, Inode real) {
    for (const Note& note : notes) {
      if (range.contains(note.address)) renewed.add({note.known, real});
    }
  });
  for (const Note& note : notes) {
    if (note.descriptor < 0) renewed.add(reservation_of(note.known));
  }
}

}  // namespace

void suspend_old_inodes() {
  is_suspended = true;
  notes = {};
  for_each_code(
      [](Range range, Inode real) { add({.address = range.start, .known = known_as(real)}); });
}

void note_inode(int descriptor, Inode real) {
  add({.descriptor = descriptor, .known = known_as(real)});
}

void resume_old_inodes() { is_suspended = false; }

void renew_old_inodes() {
  NewAliases renewed;
  for (const Note& note : notes) {
    struct stat status {};
    if (system_call(SYS_fstat, note.descriptor, &status) == 0)
      renewed.add_distinct({note.known, {status.st_dev, status.st_ino}});
  }
  add_code(renewed);
  for_each_renewal([&](const Renewal& renewal) {
    if (renewal.has_new_inode()) renewed.add({known_as(renewal.before), renewal.after});
  });
  std::size_t closed_count = 0;
  for (const Alias& alias : aliases) {
    if (alias.real == reservation_of(alias.known).real || closed_count++ < closed_count_max)
      renewed.add(alias);
  }
  for (const Alias& alias : aliases.first(std::min(aliases.size(), closed_count_max)))
    renewed.keep_meaning_of(alias.known);
  aliases = renewed.finish();
}

bool has_old_inodes() { return !aliases.empty(); }

void show_old_inode(struct stat& status) {
  if (is_suspended) return;
  const Inode known = known_as({status.st_dev, status.st_ino});
  status.st_dev = known.device;
  status.st_ino = known.number;
}

void show_old_inode(struct statx& status) {
  if (is_suspended) return;
  const Inode known =
      known_as({makedev(status.stx_dev_major, status.stx_dev_minor), status.stx_ino});
  status.stx_dev_major = major(known.device);
  status.stx_dev_minor = minor(known.device);
  status.stx_ino = known.number;
}

}  // namespace tocsin::image
