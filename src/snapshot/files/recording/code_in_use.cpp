#include "snapshot/files/recording/code_in_use.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <array>

#include "base/script_name.hpp"
#include "snapshot/files/file_system.hpp"

namespace tocsin::snapshot::files {
namespace {

constexpr std::size_t reported_max = 1024;  // A job may write a script for each of its tasks.
constexpr std::size_t modules_max = 32768;  // One import may bring a thousand.

// Sites keep their users' files elsewhere below /usr.
bool belongs_to_system(const std::string& path) {
  constexpr std::array folders{"/bin",       "/etc",         "/lib",      "/lib64",
                               "/proc",      "/sbin",        "/usr/bin",  "/usr/lib",
                               "/usr/lib64", "/usr/libexec", "/usr/sbin", "/usr/share"};
  return std::ranges::any_of(folders,
                             [&](const char* folder) { return is_at_or_under(path, folder); });
}

// What to record for an opened file. Python reads byte code in place of a module's source, and its
// standard library makes no case.
std::optional<std::string> source_of(const std::string& path) {
  if (path.find("/lib/python") != path.npos && path.find("-packages/") == path.npos)
    return std::nullopt;
  constexpr std::string_view cache = "/__pycache__/";
  const std::size_t folder = path.rfind(cache);
  if (folder == path.npos) return path;
  const std::string name = path.substr(folder + cache.size());
  return fmt::format("{}/{}.py", path.substr(0, folder), name.substr(0, name.find('.')));
}

bool is_code(std::string_view name, const Attributes& attributes) {
  if (name.ends_with(".so") || name.find(".so.") != std::string_view::npos) {
    return attributes.owner == ::geteuid() && !name.starts_with("libmpi") &&
           !name.starts_with("libtocsin");
  }
  return (attributes.mode & S_IXUSR) != 0 || is_name_of_script(name) || name.ends_with(".pyc");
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
  const std::optional<std::string> source = source_of(path);
  if (!source || !is_news(*source)) return;
  const std::optional<Status> status = cached_status_of(path);
  const std::string_view name = std::string_view(path).substr(path.rfind('/') + 1);
  if (status && status->is_regular() && is_code(name, status->attributes)) report(*source);
}

bool CodeInUse::is_news(const std::string& path) const {
  const bool has_room = is_installed_module(path) ? module_count_ < modules_max
                                                  : reported_.size() - module_count_ < reported_max;
  return has_room && !belongs_to_system(path) && !reported_.contains(path);
}

void CodeInUse::report(const std::string& path) {
  reported_.insert(path);
  if (is_installed_module(path)) ++module_count_;
  on_used_({path});
}

}  // namespace tocsin::snapshot::files
