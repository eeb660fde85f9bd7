#include "transport/fabric/close_on_exec.hpp"

#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/socket.h>

#include "board/loaded_object.hpp"

namespace tocsin::transport {

void make_descriptors_close_on_exec(const void* function) {
  board::LoadedObject::for_each([&](const board::LoadedObject& library) {
    if (!library.contains(reinterpret_cast<Elf64_Addr>(function))) return;
    const auto redirect = [&](std::string_view name, auto stand_in) {
      library.redirect_calls(name, reinterpret_cast<Elf64_Addr>(+stand_in));
    };
    redirect("socket", [](int domain, int type, int protocol) {
      return ::socket(domain, type | SOCK_CLOEXEC, protocol);
    });
    redirect("socketpair", [](int domain, int type, int protocol, int* ends) {
      return ::socketpair(domain, type | SOCK_CLOEXEC, protocol, ends);
    });
    redirect("accept", [](int listener, sockaddr* address, socklen_t* size) {
      return ::accept4(listener, address, size, SOCK_CLOEXEC);
    });
    redirect("epoll_create", [](int /*size*/) { return ::epoll_create1(EPOLL_CLOEXEC); });
    redirect("epoll_create1", [](int flags) { return ::epoll_create1(flags | EPOLL_CLOEXEC); });
    redirect("eventfd",
             [](unsigned count, int flags) { return ::eventfd(count, flags | EFD_CLOEXEC); });
  });
}

}  // namespace tocsin::transport
