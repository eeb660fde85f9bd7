#include "transport/fabric/library.hpp"

#include <dlfcn.h>
#include <fmt/format.h>

#include <csignal>
#include <cstdlib>
#include <functional>
#include <map>
#include <optional>

#include "base/error.hpp"
#include "base/protect_variable.hpp"
#include "transport/fabric/close_on_exec.hpp"
#include "transport/fabric/unloading.hpp"

namespace tocsin::transport {
namespace {

struct LoadedLibrary {
  void* handle;
  FabricLibrary functions;
};

constexpr const char* library_name = "libfabric.so.1";
std::optional<LoadedLibrary> loaded;
bool is_stale = false;  // It could not be unloaded, and describes devices that are gone.

// The PSM libraries, which libfabric links, install handlers for fatal signals as they load, and
// then sleep. Those would turn a crash into an ordinary exit and a backtrace file. The agent asks
// them not to, for the sake of other threads, but a wrapper may have cleared the environment.
// Once they have been asked, the actions are not put back: in a restored rank the program is
// running meanwhile, and that would undo its own calls of sigaction.
void leaving_signals_alone(const std::function<void()>& load_or_unload) {
  if (std::getenv("IPATH_NO_BACKTRACE") != nullptr) return load_or_unload();
  std::map<int, struct sigaction> actions;
  sigset_t held;
  sigemptyset(&held);
  for (const int number : {SIGSEGV, SIGBUS, SIGILL, SIGABRT, SIGINT, SIGTERM}) {
    sigaction(number, nullptr, &actions[number]);
    sigaddset(&held, number);
  }
  sigset_t mask;
  pthread_sigmask(SIG_BLOCK, &held, &mask);
  load_or_unload();
  for (const auto& [number, action] : actions) sigaction(number, &action, nullptr);
  pthread_sigmask(SIG_SETMASK, &mask, nullptr);
}

[[noreturn]] void throw_unloadable() {
  throw Error(fmt::format(
      "libfabric cannot be loaded: {}\n"
      "  Install it (libfabric1 on Debian), add it to LD_LIBRARY_PATH, or use --transport tcp.",
      dlerror()));
}

// A versioned symbol makes a newer library use the structure layouts of the headers we built with.
template <typename Function>
void find(void* handle, Function& function, const char* name, const char* version) {
  function = reinterpret_cast<Function>(dlvsym(handle, name, version));
  if (function == nullptr) throw_unloadable();
}

LoadedLibrary load() {
  FabricLibrary library{.was_loaded_by_program = is_loaded(library_name)};
  void* handle = nullptr;
  leaving_signals_alone([&] { handle = dlopen(library_name, RTLD_NOW | RTLD_LOCAL); });
  if (handle == nullptr) throw_unloadable();
  find(handle, library.get_info, "fi_getinfo", "FABRIC_1.3");
  find(handle, library.copy_info, "fi_dupinfo", "FABRIC_1.3");
  find(handle, library.free_info, "fi_freeinfo", "FABRIC_1.3");
  find(handle, library.open_fabric, "fi_fabric", "FABRIC_1.1");
  find(handle, library.error_text, "fi_strerror", "FABRIC_1.0");
  if (!library.was_loaded_by_program && std::getenv(protect_variable) != nullptr)
    make_descriptors_close_on_exec(reinterpret_cast<const void*>(library.get_info));
  return {handle, library};
}

}  // namespace

const FabricLibrary& fabric_library() {
  if (is_stale) {
    throw Error(
        "a restored rank must load libfabric afresh, but the program keeps it or libibverbs "
        "loaded\n"
        "  To keep the fabric after a rollback, build the program without those libraries.");
  }
  if (!loaded) loaded = load();
  return loaded->functions;
}

bool unload_fabric_library() {
  if (is_stale) return false;
  if (loaded) leaving_signals_alone([handle = loaded->handle] { dlclose(handle); });
  loaded.reset();
  is_stale = is_loaded(library_name) || !unload_verbs();
  return !is_stale;
}

void check_fabric(long result, std::string_view action) {
  if (result == 0) return;
  throw Error(
      fmt::format("libfabric cannot {}: {}\n"
                  "  FI_LOG_LEVEL=warn makes it say more. FI_PROVIDER chooses another provider.",
                  action, fabric_library().error_text(static_cast<int>(-result))));
}

}  // namespace tocsin::transport
