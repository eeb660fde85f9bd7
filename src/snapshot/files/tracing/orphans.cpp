#include "snapshot/files/tracing/orphans.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include "base/error.hpp"
#include "snapshot/files/tracing/tracee.hpp"

namespace tocsin::snapshot::files {
namespace {

// The mode of a link in /proc/TID/fd shows how the file was opened.
bool can_write(const std::string& descriptor) {
  const std::optional<Status> link = status_of(descriptor);
  return link && (link->attributes.mode & S_IWUSR) != 0;
}

bool leads_to(const std::string& path, FileId file) {
  const std::optional<Status> status = status_of(path);
  return status && status->id == file;
}

}  // namespace

void Orphans::before_undo(const std::set<pid_t>& processes) {
  open_files_.clear();
  orphans_.clear();  // The rollback has killed the processes that had them.
  for (const pid_t process : processes) {
    for (const std::string& descriptor : descriptors_of(process)) {
      if (!can_write(descriptor)) continue;
      Descriptor handle(::open(descriptor.c_str(), O_PATH | O_CLOEXEC));
      if (!handle && (errno == EMFILE || errno == ENFILE)) throw_system_error("open " + descriptor);
      if (!handle) continue;
      const std::optional<Status> status = cached_status_of(handle.get());
      const std::optional<std::string> path = read_link(path_through(handle.get()));
      if (status && status->is_regular() && path && leads_to(*path, status->id)) {
        open_files_.try_emplace(status->id, File{*path, std::move(handle)});
      }
    }
  }
}

void Orphans::after_undo() {
  for (auto& [id, file] : std::exchange(open_files_, {})) {
    if (!leads_to(file.path, id)) orphans_.try_emplace(id, std::move(file));
  }
}

std::string Orphans::find(const std::string& descriptor) const {
  const std::optional<Status> status =
      orphans_.empty() ? std::nullopt : cached_status_of(descriptor);
  const auto orphan = status ? orphans_.find(status->id) : orphans_.end();
  if (orphan == orphans_.end()) return "";
  return fmt::format(
      "it is writing to {}, which a rollback has removed or replaced since it was opened\n"
      "  A wrapper script should open it again after the program, as `echo done >>log` does.",
      orphan->second.path);
}

}  // namespace tocsin::snapshot::files
