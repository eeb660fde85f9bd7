#include "snapshot/tracer/held_files.hpp"

#include <fmt/format.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <map>
#include <ranges>

#include "base/image_folder.hpp"
#include "base/unwatched.hpp"
#include "snapshot/files/journal/journals.hpp"
#include "snapshot/files/recording/other_names.hpp"
#include "snapshot/files/tracee.hpp"
#include "snapshot/image/memory_map.hpp"
#include "snapshot/image/proc.hpp"

namespace tocsin::snapshot::files {
namespace {

bool is_in_file_system(const std::string& path) {
  return path.starts_with('/') && !is_kernel_interface(path) && !is_in_image_folder(path) &&
         !path.ends_with(image::deleted_suffix);
}

// A save opens each mapped file for a moment. The program's own descriptors cannot change while it
// is parked, so one that has been closed since `path` was read from it was the save's too.
bool is_open_for_image(pid_t process, const std::string& link, const std::string& path) {
  const image::ShortText info("/proc/{}/fdinfo{}", process, link.substr(link.rfind('/')));
  const std::uint64_t flags = image::read_field(info.c_str(), "flags:", 8).value_or(0);
  return (flags & unwatched_open_flags) == unwatched_open_flags || read_link(link) != path;
}

std::map<std::string, HeldFile> files_mapped_by(pid_t process, NodeId node) {
  std::map<std::string, HeldFile> mapped;
  image::LineReader lines(fmt::format("/proc/{}/maps", process).c_str());
  while (const auto line = lines.next()) {
    const image::MapsLine mapping = image::parse_maps_line(*line);
    const image::Region& region = mapping.region;
    const std::string name(mapping.name);
    if (!is_in_file_system(name)) continue;
    HeldFile& file =
        mapped
            .try_emplace(name,
                         HeldFile{.path = name, .node = node, .is_mapped = true, .may_read = true})
            .first->second;
    file.is_executable |= (region.protection & PROT_EXEC) != 0;
    file.may_write |=
        (region.flags & image::Region::shared) != 0 && (region.protection & PROT_WRITE) != 0;
  }
  return mapped;
}

}  // namespace

void add_files_held_by(pid_t process, NodeId node, std::vector<HeldFile>& held) {
  std::map<std::string, HeldFile> mapped = files_mapped_by(process, node);
  for (const std::string& link : descriptors_of(process)) {
    const std::string path = read_link(link).value_or("");
    if (!is_in_file_system(path)) continue;
    if (is_hidden_until_closed(path)) continue;  // It has been removed, so the image has a copy.
    if (mapped.contains(path) && is_open_for_image(process, link, path)) continue;
    // The link's mode tells how the file was opened.
    const std::uint32_t mode = status_of(link).value_or(Status{}).attributes.mode;
    held.push_back({.path = path,
                    .node = node,
                    .may_read = (mode & S_IRUSR) != 0,
                    .may_write = (mode & S_IWUSR) != 0});
  }
  const std::string folder = read_link(fmt::format("/proc/{}/cwd", process)).value_or("");
  if (is_in_file_system(folder)) held.push_back({folder, node});
  std::ranges::move(mapped | std::views::values, std::back_inserter(held));
}

}  // namespace tocsin::snapshot::files
