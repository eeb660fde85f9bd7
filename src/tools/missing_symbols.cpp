#include "tools/missing_symbols.hpp"

#include <boost/algorithm/string/predicate.hpp>
#include <cstdio>
#include <cstdlib>
#include <filesystem>
#include <sstream>

#include "launch/files.hpp"

namespace tocsin::tools {
namespace {

// Paths reach the shell as variables, so that none is taken for a command.
std::istringstream ask_dynamic_linker(const std::string& program, const std::string& folder,
                                      const std::string& preloaded) {
  ::setenv("TOCSIN_LDD_PROGRAM", program.c_str(), 1);
  ::setenv("TOCSIN_LDD_FOLDER", folder.c_str(), 1);
  ::setenv("TOCSIN_LDD_PRELOAD", preloaded.c_str(), 1);
  // As `ldd -r` does. That is a script, whose shell would load the preloaded libraries too.
  constexpr const char* command =
      R"(PATH=$PATH:.; program=$(command -v -- "$TOCSIN_LDD_PROGRAM"); linker=/lib64/ld-linux-x86-64.so.2
      $linker --verify "$program" 2>/dev/null &&
      LD_TRACE_LOADED_OBJECTS=1 LD_WARN=1 LD_BIND_NOW=1 LD_PRELOAD=$TOCSIN_LDD_PRELOAD \
        LD_LIBRARY_PATH=$TOCSIN_LDD_FOLDER${LD_LIBRARY_PATH:+:$LD_LIBRARY_PATH} $linker "$program" 2>&1)";
  std::string text;
  if (std::FILE* output = ::popen(command, "re")) {
    for (int letter = 0; (letter = std::fgetc(output)) != EOF;) text += static_cast<char>(letter);
    ::pclose(output);
  }
  return std::istringstream(text);
}

}  // namespace

std::set<std::string> missing_mpi_symbols(const std::string& program) {
  const std::filesystem::path folder = launch::installation_folder() / "lib";
  // A DT_RPATH may lead to another MPI. In a job, ours is then preloaded in its place.
  std::string preloaded;
  std::istringstream libraries = ask_dynamic_linker(program, folder, "");
  for (std::string word; libraries >> word;) {
    if (word.starts_with("libmpi") && std::filesystem::exists(folder / word))
      preloaded += (folder / word).string() + ':';
  }
  std::set<std::string> missing;
  std::istringstream report = ask_dynamic_linker(program, folder, preloaded);
  for (std::string word, previous; report >> word; previous = word) {
    if (previous == "symbol:" && boost::icontains(word, "mpi")) missing.insert(word);
  }
  return missing;
}

}  // namespace tocsin::tools
