// mpiexec puts this library in LD_PRELOAD, so that a program runs on our MPI even if DT_RPATH or a
// wrapper's LD_LIBRARY_PATH leads to another. With that other, each rank would be a job of one.
//
// It defines no MPI call, since wrappers and their tools load it too. A process that has found
// another MPI executes itself again, before main, with ours preloaded in its place.
#include <dlfcn.h>
#include <link.h>
#include <sys/auxv.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <string_view>

#include "preload/own_libraries.hpp"

namespace {

using namespace tocsin::preload;

// Set across the second execution only, to the LD_PRELOAD that the program's children are to get.
constexpr const char* saved_variable = "TOCSIN_PRELOAD";
constexpr std::array main_libraries{"libmpi.so.12", "libmpich.so.12", "libmpi.so.40"};

void add_to(const char* variable, std::string_view entry, bool goes_first) {
  const char* old = std::getenv(variable);
  const int size = static_cast<int>(entry.size());
  char* joined = nullptr;
  const int result = old == nullptr || *old == '\0'
                         ? ::asprintf(&joined, "%.*s", size, entry.data())
                     : goes_first ? ::asprintf(&joined, "%.*s:%s", size, entry.data(), old)
                                  : ::asprintf(&joined, "%s:%.*s", old, size, entry.data());
  if (result < 0) return;
  ::setenv(variable, joined, 1);
  std::free(joined);
}

// It matters for a library that the program opens later, as Python does.
bool search_path_leads_elsewhere() {
  const char* value = std::getenv("LD_LIBRARY_PATH");
  for (std::string_view rest = value != nullptr ? value : ""; !rest.empty();) {
    const std::string_view folder(rest.data(), std::min(rest.find(':'), rest.size()));
    if (folder == own_folder()) return false;
    rest.remove_prefix(std::min(folder.size() + 1, rest.size()));
    for (const char* name : main_libraries) {
      const Path found = path_in(folder, name);
      if (exists(found) && !is_same_file(found.data(), path_in(own_folder(), name).data()))
        return true;
    }
  }
  return false;
}

void save_preload() {
  const char* preload = std::getenv("LD_PRELOAD");
  ::setenv(saved_variable, preload != nullptr ? preload : "", /*replace=*/0);
}

int preload_ours_if_other(dl_phdr_info* object, std::size_t /*size*/, void* /*data*/) {
  const char* name = name_in_mpi(object->dlpi_name);
  if (name == nullptr) return 0;
  const Path ours = path_in(own_folder(), name);
  if (!exists(ours) || is_same_file(ours.data(), object->dlpi_name)) return 0;
  save_preload();
  // LD_PRELOAD cannot hold a blank, which leaves only the search path.
  if (std::strchr(ours.data(), ' ') != nullptr) return 0;
  add_to("LD_PRELOAD", ours.data(), false);
  // If ours is a link, it has another soname. An empty library then stands in for this one.
  const Path stand_in = path_in(own_folder(), name, "/tocsin/names/");
  if (exists(stand_in)) add_to("LD_PRELOAD", stand_in.data(), false);
  return 0;
}

[[gnu::constructor]] void run_on_our_library(int /*count*/, char** arguments) {
  if (const char* saved = std::getenv(saved_variable)) {
    ::setenv("LD_PRELOAD", saved, 1);
    ::unsetenv(saved_variable);
    return;
  }
  // The dynamic linker was run by name, and has taken its own arguments away.
  if (::getauxval(AT_BASE) == 0) return;
  ::dl_iterate_phdr(preload_ours_if_other, nullptr);
  if (std::getenv(saved_variable) == nullptr && !search_path_leads_elsewhere()) return;

  save_preload();
  add_to("LD_LIBRARY_PATH", own_folder(), true);
  // Under a #! line, the file that was executed is the script, and the arguments already name it.
  const auto* executed = reinterpret_cast<const char*>(::getauxval(AT_EXECFN));
  Path running{};
  if (is_same_file(executed, "/proc/self/exe")) ::execv(executed, arguments);
  if (::readlink("/proc/self/exe", running.data(), running.size() - 1) > 0)
    ::execv(running.data(), arguments);
}

bool is_other_in_use(const char* path) {
  if (is_same_file(path_in(own_folder(), name_in_mpi(path)).data(), path)) return false;
  void* library = ::dlopen(path, RTLD_LAZY | RTLD_NOLOAD);
  if (library == nullptr || ::dlsym(library, "tocsin_start") != nullptr) return false;
  const auto initialized = reinterpret_cast<int (*)(int*)>(::dlsym(library, "PMPI_Initialized"));
  int flag = 0;
  if (initialized != nullptr) initialized(&flag);
  return flag != 0;
}

// What is left: a library that we have none like, or one that was opened by its own path.
[[gnu::destructor]] void fail_if_other_was_used() {
  if (std::getenv("TOCSIN_SIZE") == nullptr) return;
  const auto report = [](const char* path) {
    if (!is_other_in_use(path)) return false;
    std::fprintf(stderr,
                 "tocsin: this rank has run alone, on another MPI: %s\n"
                 "  Build the program with Tocsin's mpicc, or for MPICH or Open MPI.\n",
                 path);
    return true;
  };
  if (!any_loaded_mpi_library(report)) return;
  std::fflush(nullptr);
  ::_exit(127);
}

}  // namespace

// AddressSanitizer would refuse to start behind any preloaded library. This one passes on all the
// calls that it takes.
extern "C" [[gnu::visibility("default")]] const char* asan_options() asm("__asan_default_options");
const char* asan_options() { return "verify_asan_link_order=0"; }
