#include "snapshot/image/save_streams.hpp"

#include <arpa/inet.h>
#include <fcntl.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/un.h>

#include <algorithm>
#include <utility>

#include "snapshot/image/host_services.hpp"
#include "snapshot/image/other_holders.hpp"
#include "snapshot/image/proc.hpp"
#include "snapshot/image/raw.hpp"
#include "snapshot/image/socket_pairs.hpp"
#include "snapshot/image/start.hpp"

namespace tocsin::image {
namespace {

int unread_size(int stream) {
  int size = 0;
  raw::ioctl(stream, FIONREAD, &size);
  return size;
}

template <typename Value>
Value socket_option(int socket, int name) {
  Value value{};
  socklen_t size = sizeof value;
  raw::getsockopt(socket, SOL_SOCKET, name, &value, &size);
  return value;
}

// Any of POLLRDHUP, POLLHUP and POLLERR.
int hang_ups_of(int stream) {
  pollfd entry{.fd = stream, .events = POLLRDHUP};
  raw::poll(&entry, 1, 0);
  return entry.revents;
}

bool has_hung_up(int stream) { return hang_ups_of(stream) != 0; }

// The lowest number under which the process has the pipe's other end, or -1.
int other_end_of_pipe(const Draft& draft, std::size_t index) {
  for (std::size_t other = 0; other < draft.open_files.size(); ++other) {
    const int differences =
        draft.open_files[other].status_flags ^ draft.open_files[index].status_flags;
    if (draft.open_inodes[other] == draft.open_inodes[index] && (differences & O_ACCMODE) != 0) {
      return draft.open_files[other].number;
    }
  }
  return -1;
}

// False once the program has given either end a name, or has connected the socket elsewhere.
bool is_of_nameless_pair(int socket) {
  sockaddr_storage address{};
  socklen_t own_size = sizeof address;
  socklen_t peer_size = sizeof address;
  return raw::getsockname(socket, reinterpret_cast<sockaddr*>(&address), &own_size) == 0 &&
         raw::getpeername(socket, reinterpret_cast<sockaddr*>(&address), &peer_size) == 0 &&
         address.ss_family == AF_UNIX && own_size + peer_size == 2 * sizeof(sa_family_t);
}

bool is_connected_to_host_service(int socket) {
  sockaddr_un peer{};
  socklen_t size = sizeof peer - 1;  // The path then ends in a null byte.
  return raw::getpeername(socket, reinterpret_cast<sockaddr*>(&peer), &size) == 0 &&
         peer.sun_family == AF_UNIX && is_socket_of_host_service(peer.sun_path);
}

// Adds them to the blob, and leaves them in the socket.
MaybeObstacle copy_unread_bytes(Draft& draft, int socket) {
  const int size = unread_size(socket);
  const Slice bytes = draft.add_room(size);
  if (size == 0 || draft.overflowed) return std::nullopt;
  iovec piece{draft.at(bytes), bytes.size};
  msghdr message{.msg_iov = &piece, .msg_iovlen = 1};
  if (raw::call<SYS_recvmsg>(socket, &message, MSG_PEEK | MSG_DONTWAIT) == size &&
      (message.msg_flags & MSG_CTRUNC) == 0)
    return std::nullopt;
  return passing(
      "has descriptors or credentials waiting in a socket (descriptor {}), which cannot be saved; "
      "have the program receive them",
      socket);
}

Obstacle socket_obstacle(int socket) {
  sockaddr_in address{};
  socklen_t size = sizeof address;
  const bool is_connected =
      raw::getpeername(socket, reinterpret_cast<sockaddr*>(&address), &size) == 0;
  size = sizeof address;
  if (!is_connected) raw::getsockname(socket, reinterpret_cast<sockaddr*>(&address), &size);
  constexpr std::string_view cure = "which cannot be saved; have the program close it, or use MPI";
  // Both families have the port in the same place.
  if (address.sin_family != AF_INET && address.sin_family != AF_INET6) {
    return passing("has a socket of its own (descriptor {}), {}", socket, cure);
  }
  return passing("has a socket of its own (descriptor {}, {} port {}), {}", socket,
                 is_connected ? "to" : "on", ntohs(address.sin_port), cure);
}

}  // namespace

bool can_be_inherited_again(const Draft& draft, std::size_t index) {
  const OpenFile& file = draft.open_files[index];
  const Inode inode = draft.open_inodes[index];
  const bool is_pipe = raw::fcntl(file.number, F_GETPIPE_SZ) > 0;
  if (!is_pipe && socket_option<int>(file.number, SO_TYPE) == 0) return true;
  // Input that has ended is saved instead, and so needs nobody to feed it again.
  if (is_pipe && (file.status_flags & O_ACCMODE) == O_RDONLY && has_hung_up(file.number))
    return false;
  // Nobody takes back any but the standard streams. A shell may leak others, which do no harm
  // unless the program opens them, as by /dev/fd/63.
  const int inherited_as = start.inherited_as(inode, file.number);
  return inherited_as <= STDERR_FILENO || inherited_as == file.number;
}

MaybeObstacle describe_pipe(Draft& draft, std::size_t index) {
  OpenFile& file = draft.open_files[index];
  file.kind = OpenFile::Kind::pipe;
  file.other = other_end_of_pipe(draft, index);
  const bool is_shared = std::ranges::count(draft.shared_inodes, draft.open_inodes[index]) > 0;
  const int access = file.status_flags & O_ACCMODE;
  if (file.other < 0 && access != O_RDWR && !is_shared && !has_hung_up(file.number)) {
    return passing(
        "has a pipe to or from a process outside its rank (descriptor {}), which cannot be saved; "
        "use a file",
        file.number);
  }
  // Descriptors of one end, opened apart, must not each get a pipe with the unread bytes.
  const auto first =
      std::ranges::find(draft.open_inodes, draft.open_inodes[index]) - draft.open_inodes.begin();
  if (file.other < 0 && std::cmp_less(first, index)) file.other = draft.open_files[first].number;
  const int capacity = raw::fcntl(file.number, F_GETPIPE_SZ);
  file.position = capacity;
  const int size = unread_size(file.number);
  if (access == O_WRONLY || size == 0) return std::nullopt;

  std::array<int, 2> ends{};
  if (raw::pipe2(ends.data(), O_CLOEXEC | O_NONBLOCK) < 0) return cannot("copy a pipe");
  const raw::File reader(ends[0]);
  const raw::File writer(ends[1]);
  raw::fcntl(writer.get(), F_SETPIPE_SZ, capacity);
  file.details = draft.add_room(size);
  if (raw::tee(file.number, writer.get(), size, SPLICE_F_NONBLOCK) != size ||
      raw::read(reader.get(), draft.at(file.details), file.details.size) != size) {
    return cannot("copy a pipe");
  }
  return std::nullopt;
}

MaybeObstacle describe_named_pipe(Draft& draft, std::size_t index, std::string_view path) {
  if (const std::optional<pid_t> stranger = find_stranger_with(draft.open_inodes[index], path)) {
    return passing(
        "shares the named pipe {} with a process outside its rank (pid {}), which cannot be saved; "
        "use a file",
        path, *stranger);
  }
  // Only a reader can copy them.
  const OpenFile& file = draft.open_files[index];
  if ((file.status_flags & O_ACCMODE) == O_WRONLY && has_hung_up(file.number) &&
      unread_size(file.number) > 0)
    return passing("has written to the named pipe {}, which nobody has open to read", path);
  if (!path.ends_with(deleted_suffix)) draft.open_files[index].path = draft.add_text(path);
  return describe_pipe(draft, index);
}

MaybeObstacle describe_socket(Draft& draft, std::size_t index) {
  OpenFile& file = draft.open_files[index];
  const int type = socket_option<int>(file.number, SO_TYPE);
  file.kind = OpenFile::Kind::socket_pair;
  file.position = type;
  const std::size_t offset = draft.blob.size();
  file.details = draft.add_object(
      OpenFile::SocketState{.receive_timeout = socket_option<timeval>(file.number, SO_RCVTIMEO),
                            .send_timeout = socket_option<timeval>(file.number, SO_SNDTIMEO),
                            .send_buffer_size = socket_option<int>(file.number, SO_SNDBUF),
                            .has_input_ended = (hang_ups_of(file.number) & POLLRDHUP) != 0});
  if (is_connected_to_host_service(file.number)) return std::nullopt;

  PeerQuery query{.socket = draft.open_inodes[index]};
  system_call(SYS_write, PeerQuery::address, &query, sizeof query);
  if (query.peer == Inode{} || !is_of_nameless_pair(file.number))
    return socket_obstacle(file.number);
  if (const auto peer = std::ranges::find(draft.open_inodes, query.peer);
      peer != draft.open_inodes.end())
    file.other = draft.open_files[peer - draft.open_inodes.begin()].number;
  const bool is_shared =
      std::ranges::count(draft.shared_inodes, std::min(query.socket, query.peer)) > 0;
  if (file.other < 0 && !is_shared && (hang_ups_of(file.number) & POLLHUP) == 0)
    return socket_obstacle(file.number);

  int unsent_size = 0;
  raw::ioctl(file.number, TIOCOUTQ, &unsent_size);
  // Only the first datagram can be seen without taking it out.
  if (type != SOCK_STREAM && (unread_size(file.number) > 0 || unsent_size > 0))
    return socket_obstacle(file.number);
  if (auto obstacle = copy_unread_bytes(draft, file.number)) return obstacle;
  file.details = draft.since(offset);
  return std::nullopt;
}

}  // namespace tocsin::image
