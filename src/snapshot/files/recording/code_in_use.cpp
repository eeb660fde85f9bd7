#include "snapshot/files/recording/code_in_use.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <array>

#include "snapshot/files/file_system.hpp"

namespace tocsin::snapshot::files {
namespace {

constexpr std::size_t reported_max = 1024;  // A job may write a script for each of its tasks.

bool belongs_to_system(const std::string& path) {
  constexpr std::array folders{"/bin", "/etc", "/lib", "/lib64", "/proc", "/sbin", "/usr"};
  const auto holds_it = [&](const char* folder) { return is_at_or_under(path, folder); };
  return (std::ranges::any_of(folders, holds_it) && !holds_it("/usr/local")) ||
         path.find("/lib/python") != std::string::npos;
}

bool is_code(std::string_view name, const Attributes& attributes) {
  if (name.ends_with(".so") || name.find(".so.") != std::string_view::npos) {
    return attributes.owner == ::geteuid() && !name.starts_with("libmpi") &&
           !name.starts_with("libtocsin");
  }
  return (attributes.mode & S_IXUSR) != 0 || name.ends_with(".sh") || name.ends_with(".py");
}

}  // namespace

void CodeInUse::on_executed(pid_t process) {
  if (!is_wanted_) return;
  const std::optional<std::string> path = read_link(fmt::format("/proc/{}/exe", process));
  // A restorer is this very program.
  if (path && is_news(*path) && path != read_link("/proc/self/exe")) report(*path);
}

void CodeInUse::on_opened(const std::string& path) {
  if (!is_wanted_ || !is_news(path)) return;
  const std::optional<Status> status = cached_status_of(path);
  const std::string_view name = std::string_view(path).substr(path.rfind('/') + 1);
  if (status && status->is_regular() && is_code(name, status->attributes)) report(path);
}

bool CodeInUse::is_news(const std::string& path) const {
  return reported_.size() < reported_max && !belongs_to_system(path) && !reported_.contains(path);
}

void CodeInUse::report(const std::string& path) {
  reported_.insert(path);
  on_used_({path});
}

}  // namespace tocsin::snapshot::files
