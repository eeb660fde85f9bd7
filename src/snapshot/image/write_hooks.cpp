#include "snapshot/image/write_hooks.hpp"

#include <dlfcn.h>
#include <gnu/lib-names.h>
#include <pthread.h>
#include <sys/mman.h>

#include <cerrno>
#include <cstring>
#include <utility>

#include "snapshot/image/covered_writes.hpp"
#include "snapshot/image/proc.hpp"
#include "snapshot/image/system_call.hpp"

namespace tocsin::image {
namespace {

// As in glibc, a thread can be cancelled for as long as it is in the system call.
long call_cancellably(const SystemCall& call) {
  int type = 0;
  ::pthread_setcanceltype(PTHREAD_CANCEL_ASYNCHRONOUS, &type);  // NOLINT(*-asynchronous, cert-*)
  const long result = tocsin_system_call(&call);
  ::pthread_setcanceltype(type, nullptr);
  return result;
}

// `covered` is the result of the write, if it has been made.
ssize_t finish(std::optional<long> covered, const SystemCall& call) {
  const long result = covered ? *covered : call_cancellably(call);
  if (result >= 0) return result;
  errno = static_cast<int>(-result);
  return -1;
}

ssize_t hooked_write(int descriptor, const void* bytes, std::size_t size) {
  ::pthread_testcancel();
  return finish(write_if_covered(descriptor, bytes, size, std::nullopt),
                {SYS_write, {as_argument(descriptor), as_argument(bytes), size}});
}

ssize_t hooked_pwrite(int descriptor, const void* bytes, std::size_t size, off_t offset) {
  ::pthread_testcancel();
  return finish(
      write_if_covered(descriptor, bytes, size, offset),
      {SYS_pwrite64, {as_argument(descriptor), as_argument(bytes), size, as_argument(offset)}});
}

ssize_t hooked_writev(int descriptor, const iovec* pieces, int count) {
  ::pthread_testcancel();
  return finish(write_pieces_if_covered(descriptor, pieces, count),
                {SYS_writev, {as_argument(descriptor), as_argument(pieces), as_argument(count)}});
}

// Overwrites the function's first five bytes with `jmp hook`.
void patch(void* function, std::uint64_t hook) {
  constexpr std::uint64_t code_page_size = 4096;
  std::array<std::uint8_t, 5> jump{0xe9};
  const std::uint64_t start = as_argument(function);
  const auto distance = static_cast<std::int64_t>(hook - start - jump.size());
  if (function == nullptr || !std::in_range<std::int32_t>(distance)) return;
  std::memcpy(&jump[1], &distance, sizeof(std::int32_t));
  const auto protect = [&](int rights) {
    const std::uint64_t page = start - start % code_page_size;
    return system_call(SYS_mprotect, page, start + jump.size() - page, rights) == 0;
  };
  if (!protect(PROT_READ | PROT_WRITE | PROT_EXEC)) return;
  std::memcpy(function, jump.data(), jump.size());
  protect(PROT_READ | PROT_EXEC);
}

}  // namespace

void hook_writes() {
  // The jumps must never outlive this library.
  Dl_info own{};
  if (read_field("/proc/self/status", "Threads:") != 1U ||
      ::dladdr(reinterpret_cast<void*>(hooked_write), &own) == 0 ||
      ::dlopen(own.dli_fname, RTLD_LAZY | RTLD_NOLOAD | RTLD_NODELETE) == nullptr) {
    return;
  }
  void* const library = ::dlopen(LIBC_SO, RTLD_LAZY | RTLD_NOLOAD);
  if (library == nullptr) return;
  patch(::dlsym(library, "write"), as_argument(hooked_write));
  patch(::dlsym(library, "pwrite64"), as_argument(hooked_pwrite));
  patch(::dlsym(library, "writev"), as_argument(hooked_writev));
}

}  // namespace tocsin::image
