#include "transport/fabric/unloading.hpp"

#include <dlfcn.h>
#include <link.h>

#include <algorithm>
#include <array>
#include <filesystem>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

namespace tocsin::transport {
namespace {

constexpr const char* verbs = "libibverbs.so.1";

struct Closer {
  void operator()(void* handle) const { dlclose(handle); }
};
using Handle = std::unique_ptr<void, Closer>;

Handle open_if_loaded(const char* library) {
  return Handle(dlopen(library, RTLD_LAZY | RTLD_NOLOAD));
}

// The program's own path is empty, which dlopen understands.
std::vector<std::filesystem::path> loaded_objects() {
  std::vector<std::filesystem::path> paths;
  dl_iterate_phdr(
      [](dl_phdr_info* object, std::size_t /*size*/, void* found) {
        static_cast<decltype(paths)*>(found)->emplace_back(object->dlpi_name);
        return 0;
      },
      &paths);
  return paths;
}

// A driver has a name like librxe-rdmav34.so. libfabric may have linked some under their other
// names.
bool is_driver(const std::string& name) {
  constexpr std::array<std::string_view, 4> marks{"-rdmav", "libefa.so", "libmlx4.so",
                                                  "libmlx5.so"};
  return std::ranges::any_of(marks, [&](auto mark) { return name.find(mark) != name.npos; });
}

}  // namespace

bool is_loaded(const char* library) { return open_if_loaded(library) != nullptr; }

bool unload_verbs() {
  if (!is_loaded(verbs)) return true;
  std::vector<Handle> drivers;
  for (const std::filesystem::path& path : loaded_objects()) {
    Handle object = open_if_loaded(path.c_str());
    // dlsym also searches what the object depends on.
    if (!object || dlsym(object.get(), "ibv_get_device_list") == nullptr) continue;
    const std::string name = path.filename();
    if (is_driver(name)) {
      drivers.push_back(std::move(object));
    } else if (!name.starts_with(verbs)) {
      return false;
    }
  }
  for (const Handle& driver : drivers) dlclose(driver.get());  // The reference of libibverbs.
  drivers.clear();
  return !is_loaded(verbs);
}

}  // namespace tocsin::transport
