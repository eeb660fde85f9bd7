// The dynamic linker looks in the global scope first. So once a program has opened libmpi.so with
// RTLD_GLOBAL, a module that was built for Open MPI would call it with Open MPI's handles, although
// the module names libmpi.so.40. The same goes for any two of our binary interfaces.
#include <dlfcn.h>

#include <algorithm>
#include <array>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "board/loaded_object.hpp"

namespace tocsin::mpi {
namespace {

using board::LoadedObject;
using Handle = std::unique_ptr<void, int (*)(void*)>;

Handle open_loaded(const char* path) {
  return {::dlopen(path, RTLD_LAZY | RTLD_NOLOAD), ::dlclose};
}

// Whether the address lies in one of the libraries that define MPI's calls, and not in a tool.
bool is_ours(const void* address) {
  constexpr std::array<std::string_view, 4> sonames{"libmpi.so.12", "libmpifort.so.12",
                                                    "libmpi.so.40", "libmpi_abi.so.1"};
  bool found = false;
  LoadedObject::for_each([&](const LoadedObject& object) {
    if (!object.contains(reinterpret_cast<Elf64_Addr>(address))) return;
    const std::vector<std::string> names = object.names(DT_SONAME);
    found = std::ranges::find_first_of(names, sonames) != names.end();
  });
  return found;
}

// Such as PMPI_Send, mpi_send_ or __mpi_f08_types_MOD_mpi_sum. This only saves lookups.
bool is_name_of_mpi(const std::string& symbol) {
  return symbol.find("MPI") != symbol.npos || symbol.find("mpi") != symbol.npos;
}

struct Caller {
  std::string path;
  std::vector<std::string> symbols;
};

// An object that names no MPI library relies on the global one, and is left out.
std::vector<Caller> libraries_that_name_an_mpi() {
  std::vector<Caller> callers;
  LoadedObject::for_each([&](const LoadedObject& object) {
    const auto is_mpi = [](const std::string& name) { return name.starts_with("libmpi"); };
    if (std::ranges::any_of(object.names(DT_NEEDED), is_mpi))
      callers.push_back({object.path(), object.names_of_slots()});
  });
  return callers;
}

}  // namespace

// Binds each loaded library's MPI calls to the interface that the library was linked with. The
// preloaded library calls this after a dlopen that has put a module beside another global
// interface. A library's calls of its own functions count too, as those of libmpifort.so.12 do.
// dlopen and dlsym run outside `for_each`, where they could deadlock with another thread.
extern "C" [[gnu::visibility("default")]] void tocsin_bind_to_own_interfaces() {
  const Handle program = open_loaded(nullptr);
  for (const Caller& caller : libraries_that_name_an_mpi()) {
    const Handle held = open_loaded(caller.path.c_str());
    if (!held) continue;
    for (const std::string& name : caller.symbols) {
      if (!is_name_of_mpi(name)) continue;
      const void* global = ::dlsym(program.get(), name.c_str());
      const void* own = ::dlsym(held.get(), name.c_str());
      if (own == global || !is_ours(global) || !is_ours(own)) continue;
      LoadedObject::for_each([&](const LoadedObject& object) {
        if (object.path() == caller.path)
          object.redirect_calls(name, reinterpret_cast<Elf64_Addr>(own));
      });
    }
  }
}

}  // namespace tocsin::mpi
