#include "snapshot/files/undo/place.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include <thread>

#include "base/trusted_links.hpp"
#include "snapshot/files/journal/left_folders.hpp"
#include "snapshot/image/lookup_calls.hpp"

namespace tocsin::snapshot::files {
namespace {

// An undo has no call that it could fail in the job's place, so it gives a file server time.
template <typename Attempt>
auto patiently(const Attempt& attempt) {
  constexpr int tries_max = 100;
  for (int tries = 1;; ++tries) {
    auto result = attempt();
    if (result || is_lasting(errno) || tries == tries_max) return result;
    std::this_thread::sleep_for(std::chrono::milliseconds(tries));
  }
}

// Nearly every way has no link, and an undo takes it a dozen times for each file. Since Linux 5.6
// one call shows that, in place of two for each folder on it.
Descriptor open_folder(const std::string& path) {
  constexpr std::uint64_t no_symbolic_links = 4;
  const std::array<std::uint64_t, 3> how{O_PATH | O_DIRECTORY | O_CLOEXEC, 0, no_symbolic_links};
  Descriptor folder(static_cast<int>(
      ::syscall(image::openat2_number, AT_FDCWD, ("/" + path).c_str(), how.data(), sizeof how)));
  return folder ? std::move(folder) : open_folder_by_trusted_links(path);
}

}  // namespace

Place::Place(std::string name) : name_(std::move(name)) {
  if (name_.starts_with("/proc/self/fd/")) {
    path_ = name_;
    return;
  }
  folder_ = patiently([this] { return open_folder(parent_of(name_)); });
  if (folder_) {
    path_ = join(path_through(folder_.get()), name_.substr(name_.rfind('/') + 1));
  } else if (errno == ELOOP) {
    throw_changed_by_others(name_, "The way to it has another user's link, or a loop");
  } else if (!is_absence(errno)) {
    throw LookupError(name_, errno);
  }
}

std::optional<Status> Place::status() const {
  if (path_.empty()) return std::nullopt;
  const std::optional<Status> found = patiently([this] { return status_of(path_); });
  if (!found && !is_absence(errno)) throw LookupError(name_, errno);
  return found && found->is_folder() && left_folders().is_hidden(name_) ? std::nullopt : found;
}

Descriptor Place::handle() const {
  if (!status()) return {};
  Descriptor found =
      patiently([this] { return Descriptor(::open(c_str(), O_PATH | O_NOFOLLOW | O_CLOEXEC)); });
  if (!found) throw LookupError(name_, errno);
  return found;
}

std::optional<Status> reachable_status_of(const std::string& path) {
  try {
    return Place(path).status();
  } catch (const LookupError& error) {
    if (error.number() != EACCES) throw;
    return std::nullopt;
  }
}

bool may_be_left(const std::string& path) { return status_of(path) || !is_lasting(errno); }

Status status_through(int handle, const std::string& path) {
  const std::optional<Status> status = status_of(handle);
  if (!status) throw_system_error("examine " + path);
  return *status;
}

void throw_changed_by_others(const std::string& path, std::string_view sign) {
  // A process cannot be restored without a file that it had open, ignored or not.
  throw Error(fmt::format(
      "somebody else has changed {}, and a rollback would undo that\n  {}.\n  {}", shown(path),
      sign,
      may_be_left(path)
          ? "If that file need not go back with the job, name it with --protect-ignore."
          : "It has gone. Put it back. --protect-ignore helps only if the job had it closed at the "
            "checkpoint."));
}

void throw_call_under_way(const std::string& path, std::string_view cure) {
  throw Error(
      fmt::format("a node was lost in the midst of changing {}, and may yet wake and finish that{}",
                  path, cure));
}

}  // namespace tocsin::snapshot::files
