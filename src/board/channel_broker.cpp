#include "board/channel_broker.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/un.h>

#include <array>
#include <cerrno>
#include <cstddef>
#include <cstdlib>
#include <filesystem>
#include <sstream>

#include "base/abstract_socket.hpp"
#include "base/error.hpp"
#include "base/same_user_peer.hpp"
#include "base/unclaimed_channel.hpp"
#include "board/channel.hpp"

namespace tocsin::board {
namespace {

Descriptor make_socket(int flags) {
  return Descriptor(checked(::socket(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC | flags, 0),
                            "make a socket between rank and agent"));
}

ino_t inode_of_socket(int descriptor) {
  struct stat status {};
  return ::fstat(descriptor, &status) == 0 && S_ISSOCK(status.st_mode) ? status.st_ino : 0;
}

Descriptor ask_broker(const std::string& name) {
  const AbstractAddress address(name);
  Channel broker(make_socket(0));
  while (::connect(broker.descriptor(), address.get(), address.size) < 0) {
    if (errno != EINTR) return {};
  }
  if (!same_user_peer_pid(broker.descriptor())) return {};
  while (!broker.closed()) {
    pollfd readable{.fd = broker.descriptor(), .events = POLLIN};
    ::poll(&readable, 1, -1);
    std::optional<ChannelMessage<Bytes>> reply = broker.receive();
    if (reply && reply->descriptors.size() == 1) return std::move(reply->descriptors[0]);
  }
  return {};
}

}  // namespace

ChannelBroker::ChannelBroker(EventLoop& loop, std::function<int(pid_t)> channel_of)
    : channel_of_(std::move(channel_of)), resume_(loop, [this] { socket_.set_events(EPOLLIN); }) {
  constexpr std::string_view action = "open a socket for this node's ranks";
  Descriptor socket = make_socket(SOCK_NONBLOCK);
  name_ = bind_to_free_name(socket.get(), action);
  checked(::listen(socket.get(), SOMAXCONN), action);
  socket_ = IoWatcher(loop, std::move(socket), EPOLLIN, [this](std::uint32_t) { serve(); });
}

std::string ChannelBroker::locator_for(int channel) const {
  return fmt::format("{} {} {}", channel, inode_of_socket(channel), name_);
}

// Replies and closes at once, so that callers cannot block the agent or use up its descriptors.
void ChannelBroker::serve() {
  Descriptor caller(::accept4(socket_.get(), nullptr, nullptr, SOCK_CLOEXEC));
  if (!caller) {
    // Probably out of descriptors. The socket stays readable, so back off rather than spin.
    socket_.set_events(0);
    resume_.start(10ms);
    return;
  }
  const std::optional<pid_t> pid = same_user_peer_pid(caller.get());
  const int channel = pid ? channel_of_(*pid) : -1;
  if (channel >= 0) Channel(std::move(caller)).send({}, std::array{channel});
}

Descriptor claim_inherited_channel() {
  std::error_code error;
  for (std::filesystem::directory_iterator entry("/proc/self/fd", error), end;
       !error && entry != end; entry.increment(error)) {
    const int number = std::atoi(entry->path().filename().c_str());
    if (passes_on_unclaimed_channel(number) && inode_of_socket(number) != 0)
      return claim_channel(fmt::format("{} {}", number, inode_of_socket(number)));
  }
  return {};
}

Descriptor claim_channel(const std::string& locator) {
  int number = -1;
  ino_t inode = 0;
  std::string name;
  std::istringstream(locator) >> number >> inode >> name;

  // If a wrapper closed the descriptor, its number may now belong to one of the program's own
  // files.
  if (inode != 0 && inode_of_socket(number) == inode) {
    if (::fcntl(number, F_GETSIG) == 0) {
      throw Error(
          "another program of this rank has already called MPI_Init\n"
          "  Only one process of each rank may. Give each MPI program an mpiexec of its own.");
    }
    ::fcntl(number, F_SETFD, FD_CLOEXEC);
    mark_channel(number, false);
    return Descriptor(number);
  }
  Descriptor channel = ask_broker(name);
  if (channel && inode_of_socket(channel.get()) == inode) {
    mark_channel(channel.get(), false);
    return channel;
  }
  throw Error(
      "this process did not inherit its connection to mpiexec, and was refused a copy\n"
      "  Only one process of each rank may call MPI_Init. If a wrapper closes descriptors, the\n"
      "  program must stay its descendant, with the same user and network namespace.");
}

}  // namespace tocsin::board
