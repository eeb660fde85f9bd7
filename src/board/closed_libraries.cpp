#include "board/closed_libraries.hpp"

#include <dlfcn.h>

#include "board/loaded_object.hpp"

namespace tocsin::board {
namespace {

void (*observer)() = nullptr;

int close_observed(void* handle) {
  observer();
  const int result = ::dlclose(handle);
  observer();
  return result;
}

}  // namespace

// Exporting our own dlclose would lose to the C library's wherever that comes first, as it does in
// Python. So the objects that are loaded now get their slots changed, and later ones find our
// function under the symbol that comes first.
void watch_closed_libraries(void (*look)()) {
  observer = look;
  ::dlclose(::dlopen(nullptr, RTLD_LAZY));  // Binds our own slot, which leads to the real function.
  const auto ours = reinterpret_cast<Elf64_Addr>(&close_observed);
  bool is_defined = false;
  LoadedObject::for_each([&](const LoadedObject& object) {
    if (!object.contains(ours)) object.redirect_calls("dlclose", ours);
    is_defined = is_defined || object.redirect_definition("dlclose", ours);
  });
}

}  // namespace tocsin::board
