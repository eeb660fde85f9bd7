#include "snapshot/tracer/name_queries.hpp"

#include <fmt/format.h>

#include "snapshot/family/stopped_call.hpp"
#include "snapshot/files/recording/opened_inodes.hpp"
#include "snapshot/files/recording/other_names.hpp"
#include "snapshot/files/tracee.hpp"
#include "snapshot/image/memory_map.hpp"
#include "snapshot/image/proc.hpp"
#include "snapshot/image/true_name.hpp"

namespace tocsin::snapshot::files {
namespace {

// The kernel follows all that happens to a name on this host, and nothing that happens on others.
bool is_true_name(pid_t thread, const std::string& path, const std::string& descriptor, FileId id) {
  if (is_hidden_until_closed(path)) return false;
  const bool is_deleted = path.ends_with(image::deleted_suffix);
  if (!is_deleted && (is_kernel_interface(path) || !is_networked(descriptor))) return true;
  const std::optional<Status> named = status_of(fmt::format("/proc/{}/root{}", thread, path));
  return named ? named->id.inode == id.inode : !is_deleted && !is_absence(errno);
}

void answer_with(const std::optional<std::string>& name, image::NameQuery& query) {
  const bool is_found = name && name->size() < query.path.size();
  query.answer = is_found ? image::NameQuery::Answer::found : image::NameQuery::Answer::unknown;
  if (is_found) query.path[name->copy(query.path.data(), name->size())] = '\0';
}

void answer_for_descriptor(pid_t thread, image::NameQuery& query, Journals& journals) {
  const std::string descriptor = Tracee(thread, {}).descriptor(query.descriptor);
  const std::optional<std::string> path = read_link(descriptor);
  const std::optional<Status> status = cached_status_of(descriptor);
  if (!path || !status || !path->starts_with('/')) return;
  if (const auto opened = opened_inodes().correct(thread, query.descriptor, query.inode)) {
    query.inode = *opened;
    return answer_with(find_other_name({status->id.device, *opened}, *path, Search::again), query);
  }
  const FileId id{status->id.device, query.inode};
  if (is_true_name(thread, *path, descriptor, id)) return;
  if (has_own_name(id, query.links, *path, journals))
    return answer_with(find_other_name(id, *path, Search::again), query);
  query.answer = image::NameQuery::Answer::nameless;
}

// A mapping shows no count of links, so only the search tells whether there is another name.
void answer_for_mapping(pid_t thread, image::NameQuery& query) {
  query.path.back() = '\0';
  const std::string path = query.path.data();
  image::LineReader lines(fmt::format("/proc/{}/maps", thread).c_str());
  while (const auto line = lines.next()) {
    const auto [device, inode] = image::parse_maps_line(*line).inode;
    if (inode == query.inode && line->ends_with(path))
      return answer_with(find_other_name({device, inode}, path, Search::unless_tried), query);
  }
}

}  // namespace

void answer_name_query(pid_t thread, std::uint64_t address, Journals& journals) {
  family::edit_result<image::NameQuery>(thread, address, [&](image::NameQuery& query) {
    query.descriptor < 0 ? answer_for_mapping(thread, query)
                         : answer_for_descriptor(thread, query, journals);
  });
}

}  // namespace tocsin::snapshot::files
