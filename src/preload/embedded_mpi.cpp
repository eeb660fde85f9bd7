// A program that has another MPI linked in statically cannot be led to ours, and each rank would be
// a job of one. The variables that would stop that MPI (base/mpi_blockers.hpp) are hidden here. But
// it asks for one of them in MPI_Init, and that is when the rank fails.
//
// Other code may ask too, to learn what launched it. So the caller must also hold that MPI's text,
// which stripping does not remove.
#include <link.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstddef>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <span>
#include <string_view>

#include "base/mpi_blockers.hpp"
#include "preload/next_definition.hpp"
#include "preload/own_libraries.hpp"

namespace tocsin::preload {
namespace {

// Until the constructor has run, since dlsym may call an allocator that reads its settings.
char* (*volatile next_getenv)(const char*) = ::secure_getenv;

[[gnu::constructor]] void find_next_getenv() {
  next_getenv = reinterpret_cast<char* (*)(const char*)>(next_definition("getenv"));
}

struct Search {
  Elf64_Addr caller;
  std::string_view text;
};

int is_caller_with_text(dl_phdr_info* object, std::size_t /*size*/, void* data) {
  const Search& search = *static_cast<Search*>(data);
  const std::span segments(object->dlpi_phdr, object->dlpi_phnum);
  const auto holds_caller = [&](const Elf64_Phdr& segment) {
    return segment.p_type == PT_LOAD &&
           search.caller - object->dlpi_addr - segment.p_vaddr < segment.p_memsz;
  };
  const auto holds_text = [&](const Elf64_Phdr& segment) {
    if (segment.p_type != PT_LOAD || (segment.p_flags & (PF_R | PF_W)) != PF_R) return false;
    const std::span bytes(reinterpret_cast<const char*>(object->dlpi_addr + segment.p_vaddr),
                          segment.p_filesz);
    // Not by memmem or memchr, where AddressSanitizer would object to the gaps between constants.
    return !std::ranges::search(bytes, search.text).empty();
  };
  // An MPI that is a library of its own is reported at exit.
  return static_cast<int>(name_in_mpi(object->dlpi_name) == nullptr &&
                          std::ranges::any_of(segments, holds_caller) &&
                          std::ranges::any_of(segments, holds_text));
}

// Once the rank's program has attached, this process is only a tool that is meant to run alone. It
// may still have been given the variable, so we ask the agent (board/channel_broker.hpp).
bool is_channel_unclaimed() {
  const char* locator = next_getenv("TOCSIN_CHANNEL");
  const char* blank = locator != nullptr ? std::strrchr(locator, ' ') : nullptr;
  if (blank == nullptr) return false;
  sockaddr_un address{.sun_family = AF_UNIX};
  const std::size_t size =
      offsetof(sockaddr_un, sun_path) + 1 +
      std::string_view(blank + 1).copy(address.sun_path + 1, sizeof address.sun_path - 1);
  const int broker = ::socket(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0);
  msghdr reply{};  // With no room for the channel, the kernel only says that it came.
  const bool is_offered =
      TEMP_FAILURE_RETRY(::connect(broker, reinterpret_cast<sockaddr*>(&address), size)) == 0 &&
      TEMP_FAILURE_RETRY(::recvmsg(broker, &reply, 0)) >= 0 && (reply.msg_flags & MSG_CTRUNC) != 0;
  ::close(broker);
  return is_offered;
}

void fail_if_embedded(const MpiBlocker& blocker, const void* caller) {
  Search search{reinterpret_cast<Elf64_Addr>(caller), blocker.telltale};
  if (next_getenv("TOCSIN_SIZE") == nullptr ||
      ::dl_iterate_phdr(is_caller_with_text, &search) == 0 || !is_channel_unclaimed()) {
    return;
  }
  std::fprintf(stderr,
               "tocsin: this rank would run alone, on another MPI that is linked into %s\n"
               "  Link it with Tocsin's mpicc, or with the shared library of MPICH or Open MPI.\n"
               "  If it is meant to run alone, unset TOCSIN_CHANNEL for it.\n",
               program_invocation_name);
  std::fflush(nullptr);
  ::_exit(127);
}

}  // namespace
}  // namespace tocsin::preload

extern "C" [[gnu::visibility("default")]] char* getenv(const char* name) noexcept {
  // Another library's IFUNC resolver may call before this one is relocated. The C library has no
  // environment by then either.
  if (tocsin::preload::next_getenv == nullptr) return nullptr;
  for (const tocsin::MpiBlocker& blocker : tocsin::mpi_blockers) {
    if (blocker.name() == name)
      tocsin::preload::fail_if_embedded(blocker, __builtin_return_address(0));
  }
  return tocsin::preload::next_getenv(name);
}
