#include "snapshot/image/memory_map.hpp"

#include <sys/mman.h>
#include <sys/sysmacros.h>

#include "snapshot/image/proc.hpp"

namespace tocsin::image {

MapsLine parse_maps_line(std::string_view line) {
  MapsLine parsed;
  Region& region = parsed.region;
  region.range.start = take_number(line, 16);
  region.range.end = take_number(line, 16);
  for (const char right : take_word(line)) {
    if (right == 'r') region.protection |= PROT_READ;
    if (right == 'w') region.protection |= PROT_WRITE;
    if (right == 'x') region.protection |= PROT_EXEC;
    if (right == 's') region.flags |= Region::shared;
  }
  region.file_offset = take_number(line, 16);
  const std::uint64_t major = take_number(line, 16);
  parsed.inode.device = makedev(major, take_number(line, 16));
  parsed.inode.number = take_number(line);
  parsed.name = line.substr(std::min(line.find_first_not_of(' '), line.size()));

  // A System V segment shows its id in place of an inode, and a host's first segment has id 0.
  if (parsed.inode.number != 0 || parsed.name.starts_with("/SYSV"))
    region.kind = Region::Kind::file;
  if (parsed.name.starts_with("[vvar")) region.kind = Region::Kind::vdso_data;
  if (parsed.name == "[vdso]") region.kind = Region::Kind::vdso;
  return parsed;
}

std::uint32_t parse_flags(std::string_view words) {
  constexpr std::pair<std::string_view, Region::Flag> names[] = {
      {"gd", Region::grows_down},      {"nr", Region::no_reserve}, {"hg", Region::huge_pages},
      {"nh", Region::no_huge_pages},   {"dc", Region::no_fork},    {"wf", Region::wipe_on_fork},
      {"dd", Region::no_dump},         {"mw", Region::may_write},  {"lo", Region::locked},
      {"lf", Region::locked_on_fault}, {"sl", Region::sealed},     {"dp", Region::droppable},
      {"ht", Region::hugetlb}};
  std::uint32_t flags = 0;
  while (!words.empty()) {
    const std::string_view word = take_word(words);
    for (const auto& [name, flag] : names) {
      if (word == name) flags |= flag;
    }
  }
  return flags;
}

// The kernel reads the set before it finds that the request is invalid.
bool can_read(std::uint64_t address) {
  return system_call(SYS_rt_sigprocmask, -1, address, 0, sizeof(std::uint64_t)) != -EFAULT;
}

}  // namespace tocsin::image
