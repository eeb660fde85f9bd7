#include "launch/library_variables.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <cstdlib>

#include "agent/protect_settings.hpp"
#include "base/error.hpp"
#include "launch/files.hpp"

namespace tocsin::launch {
namespace {

// Takes the variable out of the job's own settings, which override those of this process.
std::string take_value(std::vector<std::string>& environment, const std::string& name) {
  const char* inherited = std::getenv(name.c_str());
  std::string value = inherited != nullptr ? inherited : "";
  std::erase_if(environment, [&](const std::string& setting) {
    const bool is_it = setting.starts_with(name + '=');
    if (is_it) value = setting.substr(name.size() + 1);
    return is_it;
  });
  return value;
}

}  // namespace

// After a hand-over the libraries lie in the checkpoint folder, which may have any name, and may be
// renamed while the job runs.
std::string library_folder() {
  std::string folder = installation_folder() / "lib";
  if (!is_misread_by_linker(folder) && installation_folder().filename() != agent::runtime_copy_name)
    return folder;
  static const int descriptor =
      checked(::open(folder.c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC), "open " + folder);
  return fmt::format("/proc/{}/fd/{}", ::getpid(), descriptor);
}

bool is_misread_by_linker(const std::string& path) {
  return path.find_first_of(":;$") != path.npos;
}

void put_our_library_first(std::vector<std::string>& environment) {
  // An image outlives this process and its descriptor, so the real path comes first if it can.
  const std::string real = installation_folder() / "lib";
  const bool has_both = real != library_folder() && !is_misread_by_linker(real);
  const std::string folder = has_both ? real + ':' + library_folder() : library_folder();
  const std::string folders = take_value(environment, "LD_LIBRARY_PATH");
  environment.push_back(
      fmt::format("LD_LIBRARY_PATH={}{}{}", folder, folders.empty() ? "" : ":", folders));
  // LD_PRELOAD has no way to quote a blank, but a bare name is searched for.
  const std::string place = folder.find_first_of(" :") == std::string::npos ? folder + '/' : "";
  const std::string preloaded = take_value(environment, "LD_PRELOAD");
  environment.push_back(fmt::format("LD_PRELOAD={}{}{}libtocsin-preload.so", preloaded,
                                    preloaded.empty() ? "" : ":", place));
}

}  // namespace tocsin::launch
