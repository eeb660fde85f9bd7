#include "snapshot/files/recording/lost_writes.hpp"

#include <fcntl.h>
#include <sys/utsname.h>

#include <algorithm>
#include <cstring>
#include <ranges>

#include "base/image_folder.hpp"
#include "snapshot/files/recording/other_names.hpp"
#include "snapshot/files/stale_handles.hpp"
#include "snapshot/files/tracee.hpp"

namespace tocsin::snapshot::files {

// A cgroup's files give ENOSPC for other reasons. And a rank writes its image to a nameless file of
// the agent's, which deals with a lack of room itself.
bool is_programs_file(const std::string& file) {
  const std::string path = last_name_of(file);
  if (is_kernel_interface(path) || path.starts_with("/memfd:")) return false;
  const std::optional<Status> status = cached_status_of(file);
  if (!status || status->links > 0) return true;
  return std::ranges::none_of(descriptors_of(::getppid()), [&](const std::string& agents) {
    return cached_status_of(agents).value_or(Status()).id == status->id;
  });
}

// Another host may only have renamed it.
bool may_have_lost_writes(const std::string& file) {
  if (!is_gone_from_server(file)) return true;
  const std::optional<Status> status = cached_status_of(file);
  const std::optional<std::string> name =
      status ? find_twin(status->id, last_name_of(file)) : std::nullopt;
  return name && may_be_same_file(file, *name);
}

void fail_call_if_stale(const std::string& file) {
  if (errno != ESTALE || !may_have_lost_writes(file)) return;
  recover_lost_writes(last_name_of(file), Outage::missing_export);
  throw LookupError(file, ESTALE);
}

std::optional<Outage> find_loss(const std::string& file, const std::function<void()>& sync) {
  try {
    sync();
    return std::nullopt;
  } catch (const NoRoom&) {
    return Outage::full_disk;
  } catch (const StaleHandle&) {
    await_export(file);
    return may_have_lost_writes(file) ? std::optional(Outage::missing_export) : std::nullopt;
  }
}

bool hides_refused_writes() {
  static const bool is_old = [] {
    utsname kernel{};
    return ::uname(&kernel) == 0 && ::strverscmp(kernel.release, "5.2") < 0;
  }();
  return is_old;
}

void UnrecordedWrites::before_write(const std::string& file, const Status& status, Way way) {
  constexpr std::size_t files_max = 128;
  auto held = files_.find(status.id);
  if (held == files_.end()) {
    if (caching_of(file, status.id.device) == Caching::none || !is_programs_file(file) ||
        is_in_image_folder(last_name_of(file)))
      return;
    if (files_.size() >= files_max) let_go_of_idle(Instant::max());
    Descriptor opened = open_for_sync(file, 0);
    if (!opened) return fail_call_if_stale(file);
    held = files_.emplace(status.id, File{std::move(opened)}).first;
  }
  held->second.last_write = Clock::now();
  held->second.is_mapped |= way == Way::mapping;
}

void UnrecordedWrites::sync(const File& file) {
  const std::string way = path_through(file.opened.get());
  if (const auto outage = find_loss(way, [&] { sync_written(file.opened.get(), way); }))
    recover_lost_writes(last_name_of(way), *outage);
}

void UnrecordedWrites::let_go_of(FileId id) {
  if (const auto held = files_.extract(id)) sync(held.mapped());
}

void UnrecordedWrites::let_go_of_idle(Instant since) {
  for (auto next = files_.begin(); next != files_.end();) {
    const auto& [id, file] = *next++;
    if (!file.is_mapped && file.last_write <= since) let_go_of(id);
  }
}

void UnrecordedWrites::flush() {
  let_go_of_idle(Instant::max());
  std::ranges::for_each(files_ | std::views::values, sync);
}

std::map<FileId, Descriptor> UnrecordedWrites::take_mapped() {
  flush();
  std::map<FileId, Descriptor> mapped;
  for (auto& [id, file] : std::exchange(files_, {})) mapped[id] = std::move(file.opened);
  return mapped;
}

}  // namespace tocsin::snapshot::files
