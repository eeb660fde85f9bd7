#include "snapshot/tracer/held_files.hpp"

#include <fmt/format.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <map>
#include <ranges>

#include "base/image_folder.hpp"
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

bool is_agents(const std::string& path) {
  return std::ranges::any_of(descriptors_of(::getppid()),
                             [&](const std::string& link) { return read_link(link) == path; });
}

void add_mapped(pid_t process, NodeId node, std::vector<HeldFile>& held) {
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
  std::ranges::move(mapped | std::views::values, std::back_inserter(held));
}

}  // namespace

void add_files_held_by(pid_t process, NodeId node, std::vector<HeldFile>& held) {
  for (const std::string& link : descriptors_of(process)) {
    const std::string path = read_link(link).value_or("");
    if (!is_in_file_system(path) || (link.ends_with("/fd/0") && is_agents(path))) continue;
    if (is_hidden_until_closed(path)) continue;  // It has been removed, so the image has a copy.
    // The link's mode tells how the file was opened.
    const std::uint32_t mode = status_of(link).value_or(Status{}).attributes.mode;
    held.push_back({.path = path,
                    .node = node,
                    .may_read = (mode & S_IRUSR) != 0,
                    .may_write = (mode & S_IWUSR) != 0});
  }
  const std::string folder = read_link(fmt::format("/proc/{}/cwd", process)).value_or("");
  if (is_in_file_system(folder)) held.push_back({folder, node});
  add_mapped(process, node, held);
}

}  // namespace tocsin::snapshot::files
