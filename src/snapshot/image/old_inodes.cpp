#include "snapshot/image/old_inodes.hpp"

#include <sys/sysmacros.h>

#include <algorithm>

#include "snapshot/image/system_call.hpp"

namespace tocsin::image {
namespace {

struct Note {
  int descriptor = 0;
  Inode known;
};

struct Alias {
  Inode known;
  Inode real;
};

// As many as an image holds descriptors. Only the pages in use cost memory.
constexpr std::size_t table_size = 1 << 16;
std::array<Note, table_size> note_table;
std::array<Alias, table_size> alias_table;
std::span<Note> notes;
std::span<Alias> aliases;
bool is_suspended = false;

Inode known_as(Inode real) {
  const auto own = std::ranges::find(aliases, real, &Alias::real);
  if (own != aliases.end()) return own->known;
  // Its number may stand for another file. It then takes that file's, which may do so in its turn.
  Inode known = real;
  for (std::size_t step = 0; step < aliases.size(); ++step) {
    const auto rival = std::ranges::find(aliases, known, &Alias::known);
    if (rival == aliases.end()) break;
    known = rival->real;
  }
  return known;
}

}  // namespace

void suspend_old_inodes() {
  is_suspended = true;
  notes = {};
}

void note_inode(int descriptor, Inode real) {
  if (notes.size() == table_size) return;  // The image overflows too.
  note_table[notes.size()] = {descriptor, known_as(real)};
  notes = std::span(note_table).first(notes.size() + 1);
}

void resume_old_inodes() { is_suspended = false; }

void renew_old_inodes() {
  std::size_t count = 0;
  for (const auto& [descriptor, known] : notes) {
    struct stat status {};
    if (system_call(SYS_fstat, descriptor, &status) < 0) continue;
    const Inode real{status.st_dev, status.st_ino};
    if (real != known) alias_table[count++] = {known, real};
  }
  aliases = std::span(alias_table).first(count);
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
