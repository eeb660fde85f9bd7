// A library that is opened with dlopen, as Python opens its extensions, may find another MPI by
// DT_RPATH, which outranks LD_LIBRARY_PATH. It is then too late to execute the process again.
//
// But the dynamic linker does not search for a name that it has loaded already. So before each
// dlopen we follow what the library needs, as the linker is about to, and open ours under every
// name of an MPI that would not lead there. The call itself then goes on unchanged.
//
// Only if the library needs another binary interface than the one in the global scope do we open it
// first, to have its calls bound to its own (mpi/environment/own_interface.cpp). So we do with an
// interface that becomes global after such a library.
//
// The caller's stack may be small, so the recursion keeps its paths on the heap.
#include <dlfcn.h>
#include <gnu/libc-version.h>
#include <link.h>
#include <search.h>

#include <algorithm>
#include <cstdlib>
#include <cstring>
#include <memory>
#include <string_view>

#include "preload/dynamic_section.hpp"
#include "preload/next_definition.hpp"
#include "preload/own_libraries.hpp"

namespace tocsin::preload {
namespace {

using Text = std::unique_ptr<char, decltype([](char* text) { std::free(text); })>;

decltype(&::dlopen) next_dlopen() {
  static const auto next = reinterpret_cast<decltype(&::dlopen)>(next_definition("dlopen"));
  return next;
}

std::string_view folder_of(const char* path) {
  const char* slash = std::strrchr(path, '/');
  return slash != nullptr ? std::string_view(path, slash) : ".";
}

// `origin` is what $ORIGIN stands for in the list.
Text find_in(const char* list, std::string_view origin, const char* name) {
  for (std::string_view rest = list != nullptr ? list : ""; !rest.empty();) {
    std::string_view folder(rest.data(), std::min(rest.find(':'), rest.size()));
    rest.remove_prefix(std::min(folder.size() + 1, rest.size()));
    std::string_view head = folder.empty() ? "." : "";
    for (const std::string_view token : {"$ORIGIN", "${ORIGIN}"}) {
      if (!folder.starts_with(token)) continue;
      folder.remove_prefix(token.size());
      head = origin;
    }
    char* path = nullptr;
    if (::asprintf(&path, "%.*s%.*s/%s", static_cast<int>(head.size()), head.data(),
                   static_cast<int>(folder.size()), folder.data(), name) < 0) {
      return {};
    }
    if (Text found(path); kernel::exists(path)) return found;
  }
  return {};
}

struct Object {
  const char* path;
  const Object* loader;  // Its DT_RPATH counts for this one too. The last is the program.
  DynamicSection section{path};

  // The linker's order, except that the C library's folder stands in for the system's.
  [[nodiscard]] Text find(const char* name) const {
    if (std::strchr(name, '/') != nullptr) return Text(::strdup(name));
    const char* const run_path = section.text_of(DT_RUNPATH);
    for (const Object* owner = this; owner != nullptr && run_path == nullptr;
         owner = owner->loader) {
      if (Text found = find_in(owner->section.text_of(DT_RPATH), folder_of(owner->path), name))
        return found;
    }
    if (Text found = find_in(std::getenv("LD_LIBRARY_PATH"), ".", name)) return found;
    if (Text found = find_in(run_path, folder_of(path), name)) return found;
    Dl_info system{};
    if (::dladdr(::gnu_get_libc_version(), &system) == 0) return {};
    return find_in("$ORIGIN", folder_of(system.dli_fname), name);
  }
};

bool is_loaded(const char* name) {
  const auto has_name = [](dl_phdr_info* object, std::size_t /*size*/, void* wanted) {
    const std::string_view sought = static_cast<char*>(wanted);
    const char* slash = std::strrchr(object->dlpi_name, '/');
    return object->dlpi_name == sought || (slash != nullptr && slash + 1 == sought) ? 1 : 0;
  };
  return ::dl_iterate_phdr(has_name, const_cast<char*>(name)) != 0;
}

bool is_of_other_mpi(const char* path) {
  const Text ours = find_in("$ORIGIN", own_folder(), name_in_mpi(path));
  return ours && !is_same_file(ours.get(), path);
}

Text path_of_program() {
  Text path(static_cast<char*>(std::calloc(PATH_MAX, 1)));
  if (path) kernel::read_link("/proc/self/exe", {path.get(), PATH_MAX - 1});
  return path;
}

bool is_in_a_job() { return std::getenv("TOCSIN_SIZE") != nullptr; }

// Of a library with that name or path, the one that defines the calls of C. Null if it is no MPI's.
const char* interface_of(std::string_view path) {
  std::string_view name = path;
  name.remove_prefix(path.rfind('/') + 1);
  if (!name.starts_with("libmpi")) return nullptr;
  if (name.starts_with("libmpi_abi.")) return "libmpi_abi.so.1";
  return name.ends_with(".so.40") ? "libmpi.so.40" : "libmpi.so.12";
}

// Whether `name` is one of our libraries, and the global scope has another of our interfaces.
bool is_hidden_by_global_mpi(const char* name) {
  if (interface_of(name) == nullptr || !find_in("$ORIGIN", own_folder(), name)) return false;
  Dl_info global{};
  return ::dladdr(::dlsym(RTLD_DEFAULT, "PMPI_Init"), &global) != 0 &&
         interface_of(global.dli_fname) != nullptr &&
         std::strcmp(interface_of(global.dli_fname), interface_of(name)) != 0 &&
         !any_loaded_mpi_library(is_of_other_mpi);
}

// Whether this call makes the first of our interfaces global, while another is loaded. The modules
// that use the other one may have calls that are not bound yet.
bool hides_loaded_mpi(const char* name, int flags) {
  if ((flags & RTLD_GLOBAL) == 0 || std::strchr(name, '/') != nullptr ||
      interface_of(name) == nullptr || !find_in("$ORIGIN", own_folder(), name)) {
    return false;
  }
  const auto is_another = [name](const char* path) {
    return std::strcmp(interface_of(path), interface_of(name)) != 0;
  };
  return any_loaded_mpi_library(is_another) && !any_loaded_mpi_library(is_of_other_mpi) &&
         ::dlsym(RTLD_DEFAULT, "PMPI_Init") == nullptr;
}

// The reference is kept, or the library would be unloaded before the program's own call.
void open_on_own_interface(const char* path, int flags) {
  if (next_dlopen()(path, flags) == nullptr) return;
  if (void* const bind = ::dlsym(RTLD_DEFAULT, "tocsin_bind_to_own_interfaces"))
    reinterpret_cast<void (*)()>(bind)();
}

class Walk {
 public:
  Walk() = default;
  Walk(const Walk&) = delete;
  Walk& operator=(const Walk&) = delete;
  ~Walk() { ::tdestroy(seen_, std::free); }

  // `seeker` asks for the name, and `loader` passes its DT_RPATH on to what is found.
  void follow(const char* name, const Object& seeker, const Object& loader) {
    if (is_loaded(name)) return;
    const Text ours =
        std::strncmp(name, "libmpi", 6) == 0 ? find_in("$ORIGIN", own_folder(), name) : Text();
    if (!ours && !is_new(name)) return;
    const Text path = seeker.find(name);
    if (ours) {
      // Half of each MPI would be worse than all of the other, for which the rank fails at exit.
      if ((path && is_same_file(path.get(), ours.get())) ||
          any_loaded_mpi_library(is_of_other_mpi)) {
        return;
      }
      // By name, since ours may be a link with another soname. This library's own DT_RUNPATH keeps
      // the program's DT_RPATH out of the search.
      next_dlopen()(name, RTLD_LAZY);
    } else if (path) {
      const Object object{path.get(), &loader};
      for (const Elf64_Dyn& entry : object.section.entries()) {
        const char* needed = entry.d_tag == DT_NEEDED ? object.section.text_of(entry) : nullptr;
        if (needed == nullptr) continue;
        needs_hidden_mpi_ |= is_hidden_by_global_mpi(needed);
        follow(needed, object, object);
      }
    }
  }

  [[nodiscard]] bool needs_hidden_mpi() const { return needs_hidden_mpi_; }

 private:
  bool is_new(const char* name) {
    const auto compare = [](const void* one, const void* other) {
      return std::strcmp(static_cast<const char*>(one), static_cast<const char*>(other));
    };
    if (::tfind(name, &seen_, compare) != nullptr) return false;
    Text copy(::strdup(name));
    return copy && ::tsearch(copy.release(), &seen_, compare) != nullptr;
  }

  void* seen_ = nullptr;
  bool needs_hidden_mpi_ = false;
};

}  // namespace

// Returns the dlopen that ours hides.
extern "C" [[gnu::used, gnu::visibility("hidden")]] auto* tocsin_prepare_dlopen(
    const char* name, int flags, const void* return_address) {
  if (name == nullptr || !is_in_a_job()) return next_dlopen();
  if (hides_loaded_mpi(name, flags)) open_on_own_interface(name, flags);
  if ((flags & RTLD_NOLOAD) != 0 || is_loaded(name)) return next_dlopen();
  const Text program_path = path_of_program();
  const Object program{program_path ? program_path.get() : "", nullptr};
  Dl_info info{};
  const bool is_sought = std::strchr(name, '/') == nullptr && ::dladdr(return_address, &info) != 0;
  const Object caller{is_sought ? info.dli_fname : "", &program};
  Walk walk;
  walk.follow(name, caller, program);
  if (const Text path = walk.needs_hidden_mpi() ? caller.find(name) : Text())
    open_on_own_interface(path.get(), flags);
  return next_dlopen();
}

}  // namespace tocsin::preload

// The dynamic linker takes the search path and $ORIGIN from the object that the return address lies
// in. So this must end in a jump, which no compiler promises.
asm(R"(
  .pushsection .text
  .globl dlopen
  .type dlopen, @function
dlopen:
  .cfi_startproc
  endbr64
  mov (%rsp), %rdx
  sub $24, %rsp
  .cfi_adjust_cfa_offset 24
  mov %rdi, (%rsp)
  mov %rsi, 8(%rsp)
  call tocsin_prepare_dlopen
  mov (%rsp), %rdi
  mov 8(%rsp), %rsi
  add $24, %rsp
  .cfi_adjust_cfa_offset -24
  jmp *%rax
  .cfi_endproc
  .size dlopen, . - dlopen
  .popsection
)");
