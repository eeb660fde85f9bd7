#include "transport/fabric/library.hpp"

#include <dlfcn.h>
#include <fmt/format.h>

#include <array>
#include <csignal>
#include <cstdlib>
#include <utility>

#include "base/error.hpp"

namespace tocsin::transport {
namespace {

// Providers are set up only through the environment. What the user has set stays.
void set_provider_defaults() {
  constexpr std::array settings{
      // A range for a firewall to allow, below the ports that Linux hands out by itself.
      std::pair{"FI_TCP_PORT_LOW_RANGE", "24000"}, std::pair{"FI_TCP_PORT_HIGH_RANGE", "27999"},
      std::pair{"FI_NET_PORT_LOW_RANGE", "24000"}, std::pair{"FI_NET_PORT_HIGH_RANGE", "27999"},
      // Over TCP, its own layer of bounce buffers would take 85 MiB in each rank.
      std::pair{"FI_OFI_RXM_ENABLE_PASSTHRU", "1"},
      // We register our own buffers once, so libfabric need not patch the program's allocator.
      std::pair{"FI_MR_CACHE_MONITOR", "disabled"}};
  for (const auto& [name, value] : settings) setenv(name, value, 0);
}

// The PSM libraries, which come with it, take over fatal signals as they load, and turn a crash
// into an exit status and a file of their own.
void* open_leaving_signals_alone(const char* name) {
  constexpr std::array numbers{SIGSEGV, SIGBUS, SIGILL, SIGABRT, SIGINT, SIGTERM};
  std::array<struct sigaction, numbers.size()> actions{};
  for (std::size_t index = 0; index < numbers.size(); ++index) {
    sigaction(numbers[index], nullptr, &actions[index]);
  }
  void* handle = dlopen(name, RTLD_NOW | RTLD_LOCAL);
  for (std::size_t index = 0; index < numbers.size(); ++index) {
    sigaction(numbers[index], &actions[index], nullptr);
  }
  return handle;
}

[[noreturn]] void throw_unloadable() {
  throw Error(fmt::format(
      "libfabric cannot be loaded: {}\n"
      "  Install it (libfabric1 on Debian), add it to LD_LIBRARY_PATH, or use --transport tcp.",
      dlerror()));
}

// Naming the version makes a newer library use structures that our headers describe.
template <typename Function>
void find(void* handle, Function& function, const char* name, const char* version) {
  function = reinterpret_cast<Function>(dlvsym(handle, name, version));
  if (function == nullptr) throw_unloadable();
}

FabricLibrary load() {
  set_provider_defaults();
  void* handle = open_leaving_signals_alone("libfabric.so.1");
  if (handle == nullptr) throw_unloadable();
  FabricLibrary library{};
  find(handle, library.get_info, "fi_getinfo", "FABRIC_1.3");
  find(handle, library.copy_info, "fi_dupinfo", "FABRIC_1.3");
  find(handle, library.free_info, "fi_freeinfo", "FABRIC_1.3");
  find(handle, library.open_fabric, "fi_fabric", "FABRIC_1.1");
  find(handle, library.error_text, "fi_strerror", "FABRIC_1.0");
  return library;
}

}  // namespace

const FabricLibrary& fabric_library() {
  static const FabricLibrary library = load();
  return library;
}

void check_fabric(long result, std::string_view action) {
  if (result == 0) return;
  throw Error(
      fmt::format("libfabric cannot {}: {}\n"
                  "  FI_LOG_LEVEL=warn makes it say more. FI_PROVIDER chooses another provider.",
                  action, fabric_library().error_text(static_cast<int>(-result))));
}

}  // namespace tocsin::transport
