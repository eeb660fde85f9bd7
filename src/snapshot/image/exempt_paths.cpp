#include "snapshot/image/exempt_paths.hpp"

#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <cstdlib>
#include <filesystem>
#include <sstream>

#include "snapshot/image/host_services.hpp"
#include "snapshot/image/raw.hpp"

namespace tocsin::image {

// A scratch disk may be mounted below one of these folders, and a batch system may run jobs there.
bool is_system_file(const std::string& path) {
  constexpr std::array folders{"/etc/", "/usr/",     "/lib/",      "/lib64/",
                               "/run/", "/var/lib/", "/var/cache/"};
  constexpr uid_t first_user = 1000;
  const auto* folder =
      std::ranges::find_if(folders, [&](const char* each) { return path.starts_with(each); });
  if (folder == folders.end()) return false;
  struct stat file {};
  struct stat parent {};
  struct stat top {};
  if (is_cache_of_host_service(path) || raw::stat(path.c_str(), &file) < 0) return true;
  // On an overlay, only folders have its device.
  raw::stat(path.substr(0, path.rfind('/')).c_str(), &parent);
  raw::stat(*folder, &top);
  const bool is_users =
      file.st_uid >= first_user || (file.st_uid != 0 && file.st_uid == ::geteuid());
  return !is_users && parent.st_dev == top.st_dev;
}

bool is_ignored(const std::string& path) {
  const char* const listed = std::getenv(ignored_variable);
  std::istringstream lines(listed != nullptr ? listed : "");
  for (std::string line; std::getline(lines, line);) {
    std::error_code error;
    const std::string place = std::filesystem::weakly_canonical(line, error) / "";
    if (!error && (path + "/").starts_with(place)) return true;
  }
  return false;
}

}  // namespace tocsin::image
