#include "snapshot/image/same_description.hpp"

#include <fcntl.h>
#include <linux/kcmp.h>
#include <sys/socket.h>
#include <sys/un.h>

#include "snapshot/image/proc.hpp"
#include "snapshot/image/raw.hpp"
#include "snapshot/image/start.hpp"

namespace tocsin::image {
namespace {

// A name that only one socket on the host can have at a time. The wait is bounded, since its holder
// may be frozen, or a stranger.
int take_turn(Inode file) {
  constexpr int tries_max = 2000;
  constexpr timespec pause{.tv_nsec = 1'000'000};
  sockaddr_un address{.sun_family = AF_UNIX};
  const ShortText name("tocsin-probe-{}-{}", file.device, file.number);
  std::string_view(name.c_str()).copy(&address.sun_path[1], sizeof address.sun_path - 1);
  const int socket = raw::call<SYS_socket>(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0);
  for (int tries = 0;
       tries < tries_max && system_call(SYS_bind, socket, &address, sizeof address) == -EADDRINUSE;
       ++tries) {
    system_call(SYS_nanosleep, &pause);
  }
  return socket;
}

int status_flags_of(pid_t process, int descriptor) {
  if (process == start.pid) return raw::fcntl(descriptor, F_GETFL);
  const ShortText path("/proc/{}/fdinfo/{}", process, descriptor);
  return static_cast<int>(read_field(path.c_str(), "flags:", 8).value_or(0));
}

}  // namespace

bool have_same_description(Inode file, int own, pid_t process, int other) {
  const long order = system_call(SYS_kcmp, start.pid, process, KCMP_FILE, own, other);
  if (order >= 0) return order == 0;

  // Containers often forbid that call. But status flags belong to the description, so a change
  // shows in every descriptor of it. All ranks of a node make this test of what they have
  // inherited.
  const raw::File turn(start.inherited_as(file, own) > STDERR_FILENO ? take_turn(file) : -1);
  const int flags = raw::fcntl(own, F_GETFL);
  const int before = status_flags_of(process, other);
  raw::fcntl(own, F_SETFL, flags ^ O_NONBLOCK);
  const bool has_changed = status_flags_of(process, other) != before;
  raw::fcntl(own, F_SETFL, flags);
  return has_changed;
}

}  // namespace tocsin::image
