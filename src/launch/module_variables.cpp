#include "launch/module_variables.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cctype>
#include <cstdio>
#include <cstdlib>
#include <regex>
#include <sstream>

#include "launch/case_variables.hpp"

namespace tocsin::launch {
namespace {

std::string value_of(const std::string& name) {
  const char* value = std::getenv(name.c_str());
  return value != nullptr ? value : "";
}

bool is_state_of_package_manager(std::string_view name) {
  return name.starts_with("CONDA_") || name.starts_with("SPACK_") ||
         name.starts_with("VIRTUAL_ENV");
}

// Search paths do not count, so neither does a variable that says no more than they do. With the
// module gnuplot/5 loaded and /opt/gnuplot/bin in PATH, that is GNUPLOT_ROOT=/opt/gnuplot.
bool is_prefix_of_module(const std::string& name) {
  const std::string entry = fmt::format(":{}/", value_of(name));
  const auto is_searched = [&](const char* path) {
    return (":" + value_of(path)).find(entry) != std::string::npos;
  };
  if (!value_of(name).starts_with('/') ||
      std::ranges::none_of(std::array{"PATH", "LD_LIBRARY_PATH", "MANPATH"}, is_searched)) {
    return false;
  }
  std::istringstream modules(value_of("LOADEDMODULES"));
  for (std::string loaded; std::getline(modules, loaded, ':');) {
    std::string package = loaded.substr(0, loaded.find('/'));
    std::ranges::transform(package, package.begin(), [](unsigned char letter) {
      return std::isalnum(letter) != 0 ? static_cast<char>(std::toupper(letter)) : '_';
    });
    if (name == package + "_ROOT" || name == package + "_HOME") return true;
  }
  return false;
}

// The command behind `module`, in Lmod or in Environment Modules, changes nothing itself: it prints
// the statements that the shell is to run. If it fails, no variable is shown to be a module's.
VariableNames unset_by_purge() {
  constexpr const char* command =
      R"(timeout 60 "${LMOD_CMD:-$MODULES_CMD}" sh --force purge </dev/null 2>/dev/null)";
  // NOLINTNEXTLINE(cert-env33-c): the command is a constant.
  std::FILE* output = ::popen(command, "re");
  if (output == nullptr) return {};
  std::string script;
  for (int letter = 0; (letter = std::fgetc(output)) != EOF;) script += static_cast<char>(letter);
  ::pclose(output);

  VariableNames names;
  const std::regex statement(R"((?:^|\n)unset (\w+);)");
  for (std::sregex_iterator match(script.begin(), script.end(), statement), end; match != end;
       ++match) {
    names.insert(match->str(1));
  }
  return names;
}

}  // namespace

bool is_set_by_loaded_software(const std::string& name) {
  if (is_prefix_of_module(name) || is_state_of_package_manager(name)) return true;
  static const VariableNames of_modules = unset_by_purge();
  return of_modules.contains(name);
}

}  // namespace tocsin::launch
