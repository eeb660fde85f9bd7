#pragma once

#include <dlfcn.h>

#include <cstdint>
#include <initializer_list>

#pragma GCC visibility push(hidden)
namespace tocsin::preload {

// The linker defines these: the start of this library, and the end of its code.
// NOLINTBEGIN(bugprone-*,readability-identifier-naming)
extern "C" const char __ehdr_start;
extern "C" const char _etext;
// NOLINTEND(bugprone-*,readability-identifier-naming)

// The definition that ours hides, of one of the C library's functions. A tool that stands in
// for dlsym may answer with ours, which would then call itself for ever.
inline void* next_definition(const char* name) {
  void* const next = ::dlsym(RTLD_NEXT, name);
  const auto address = [](const void* pointer) {
    return reinterpret_cast<std::uintptr_t>(pointer);
  };
  const bool is_ours = address(next) >= address(&__ehdr_start) && address(next) < address(&_etext);
  if (!is_ours) return next;
  // The newest comes first, since the old posix_spawn behaves differently.
  for (const char* version : {"GLIBC_2.28", "GLIBC_2.27", "GLIBC_2.26", "GLIBC_2.25", "GLIBC_2.15",
                              "GLIBC_2.11", "GLIBC_2.10", "GLIBC_2.8", "GLIBC_2.7", "GLIBC_2.5",
                              "GLIBC_2.4", "GLIBC_2.3", "GLIBC_2.2.5"}) {
    if (void* const found = ::dlvsym(RTLD_NEXT, name, version)) return found;
  }
  return nullptr;
}

// The same, looked up once. Call `find` in a constructor: dlsym is unsafe in a signal handler, and
// would clear an error that the program has yet to fetch with dlerror.
template <typename Function>
class NextDefinition {
 public:
  explicit constexpr NextDefinition(const char* name) : name_(name) {}

  void find() { function_ = reinterpret_cast<Function*>(next_definition(name_)); }
  [[nodiscard]] bool is_found() const { return function_ != nullptr; }
  // Another library's constructor may come first.
  auto operator()(auto... arguments) {
    if (!is_found()) find();
    return function_(arguments...);
  }

 protected:
  Function* function_ = nullptr;

 private:
  const char* name_;
};

}  // namespace tocsin::preload
#pragma GCC visibility pop
