#include "snapshot/files/tracing/name_queries.hpp"

#include <fmt/format.h>
#include <sys/uio.h>

#include "snapshot/files/recording/other_names.hpp"
#include "snapshot/files/tracing/tracee.hpp"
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

}  // namespace

void answer_name_query(pid_t thread, std::uint64_t address, Journals& journals) {
  const Tracee tracee(thread, {});
  std::optional<image::NameQuery> query = tracee.read<image::NameQuery>(address);
  if (!query) return;
  const std::string descriptor = tracee.descriptor(query->descriptor);
  const std::optional<std::string> path = read_link(descriptor);
  const std::optional<Status> status = cached_status_of(descriptor);
  if (!path || !status || !path->starts_with('/')) return;
  const FileId id{status->id.device, query->inode};
  if (is_true_name(thread, *path, descriptor, id)) return;

  if (!has_own_name(id, query->links, *path, journals)) {
    query->answer = image::NameQuery::Answer::nameless;
  } else if (const std::optional<std::string> name = find_other_name(id, *path, Search::again);
             name && name->size() < query->path.size()) {
    query->answer = image::NameQuery::Answer::found;
    query->path[name->copy(query->path.data(), name->size())] = '\0';
  } else {
    query->answer = image::NameQuery::Answer::unknown;
  }
  const iovec local{&*query, sizeof *query};
  const iovec remote{reinterpret_cast<void*>(address), sizeof *query};
  ::process_vm_writev(thread, &local, 1, &remote, 1, 0);
}

}  // namespace tocsin::snapshot::files
