#include "snapshot/image/save_streams.hpp"

#include <arpa/inet.h>
#include <fcntl.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/un.h>

#include <algorithm>
#include <bitset>
#include <cstring>
#include <utility>

#include "snapshot/image/host_services.hpp"
#include "snapshot/image/other_holders.hpp"
#include "snapshot/image/proc.hpp"
#include "snapshot/image/raw.hpp"
#include "snapshot/image/socket_pairs.hpp"
#include "snapshot/image/start.hpp"

namespace tocsin::image {
namespace {

constexpr int usual_capacity = 16 * page_size;
constexpr int least_capacity = 2 * page_size;

// By descriptor, the pipes that an image describes as smaller than they are. See `enlarge_pipes`.
std::bitset<1 << 16> understated_pipes;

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

// Calls `use(reader, writer)` with a new pipe. False if that gives false, or there is no such pipe.
bool with_pipe(const auto& use) {
  std::array<int, 2> ends{};
  if (raw::pipe2(ends.data(), O_CLOEXEC | O_NONBLOCK) < 0) return false;
  const raw::File reader(ends[0]);
  const raw::File writer(ends[1]);
  return use(reader.get(), writer.get());
}

// Whether a read would find the end at once.
bool has_no_writer(int pipe) {
  return with_pipe(
      [&](int, int writer) { return raw::tee(pipe, writer, 1, SPLICE_F_NONBLOCK) == 0; });
}

// Moves the bytes of `file` from a pipe into the draft. A read stops at the end of each packet, as
// a writer with O_DIRECT makes them. So one more byte follows them, to show whether they end with
// one.
bool drain_pipe(Draft& draft, OpenFile& file, int reader, int writer) {
  const auto size = static_cast<int>(file.details.size);
  const std::size_t offset = draft.blob.size();
  bool is_followed = false;
  for (int done = 0; done < size + (is_followed ? 1 : 0);) {
    is_followed = is_followed || raw::write(writer, "", 1, 0, writer, unwatched_mark) == 1;
    const auto count =
        static_cast<int>(raw::read(reader, draft.at(file.details) + done, size + 1 - done));
    if (count <= 0) return false;
    done += count;
    if (done < size || (done == size && is_followed)) draft.add_object<std::uint32_t>(count);
  }
  file.packets = draft.since(offset);
  return true;
}

// Takes the bytes out of the pipe itself, and puts them back. Its other holders are parked, and are
// saved one at a time.
bool copy_pipe_in_place(Draft& draft, OpenFile& file) {
  const raw::File pipe(
      raw::open(ShortText("/proc/self/fd/{}", file.number).c_str(), O_RDWR | O_NONBLOCK));
  return pipe.get() >= 0 && file.details.size <= file.position &&
         drain_pipe(draft, file, pipe.get(), pipe.get()) &&
         fill_pipe(pipe.get(), {draft.at(file.details), file.details.size},
                   {draft.at(file.packets), file.packets.size});
}

bool copy_pipe(Draft& draft, OpenFile& file, int size) {
  // A pipe that is drained has to have its packets noted, so their room is made sure of first.
  const std::size_t offset = draft.blob.size();
  draft.add_room(size + 1 + (file.position / page_size + 2) * sizeof(std::uint32_t));
  if (draft.has_overflowed()) return true;
  draft.blob.shrink_to(offset);
  file.details = draft.add_room(size + 1);
  file.details.size = size;
  return with_pipe([&](int reader, int writer) {
    raw::fcntl(writer, F_SETPIPE_SZ, file.position);
    return raw::tee(file.number, writer, size, SPLICE_F_NONBLOCK) == size
               ? drain_pipe(draft, file, reader, writer)
               : copy_pipe_in_place(draft, file);
  });
}

// Whether the user's pipes have used up fs.pipe-user-pages-soft, so that none can grow.
bool is_pipe_allowance_spent() {
  return with_pipe(
      [](int reader, int) { return raw::fcntl(reader, F_GETPIPE_SZ) < usual_capacity; });
}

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

// Under SO_PASSCRED the kernel names a socket that sends a datagram: by a null byte and five
// digits.
bool is_nameless(int socket, const auto& get_name) {
  constexpr socklen_t automatic_size = sizeof(sa_family_t) + 6;
  sockaddr_un address{};
  socklen_t size = sizeof address;
  return get_name(socket, &address, &size) == 0 && address.sun_family == AF_UNIX &&
         (size == sizeof(sa_family_t) ||
          (size == automatic_size && address.sun_path[0] == '\0' &&
           std::strspn(&address.sun_path[1], "0123456789abcdef") == 5));
}

// False once the program has given either end a name, or has connected the socket elsewhere.
bool is_of_nameless_pair(int socket) {
  return is_nameless(socket, raw::getsockname) && is_nameless(socket, raw::getpeername);
}

// The address of a listener, or of the one through which a connection was made.
struct ServerName {
  sockaddr_un address{};
  mode_t file_mode = 0;
  bool is_own = false;  // Otherwise it is the peer's.
};

// A restore has to remove the socket's file from it.
bool is_in_read_only_folder(sockaddr_un address) {
  std::strrchr(address.sun_path, '/')[1] = '\0';
  struct stat status {};
  return raw::stat(address.sun_path, &status) < 0 || (status.st_mode & S_IWUSR) == 0;
}

// Empty unless a restore could bind that name again: it is an absolute path to this user's socket.
std::optional<ServerName> server_name_of(int socket) {
  ServerName name{.is_own = !is_nameless(socket, raw::getsockname)};
  socklen_t size = sizeof name.address - 1;  // The path then ends in a null byte.
  system_call(name.is_own ? SYS_getsockname : SYS_getpeername, socket, &name.address, &size);
  struct stat status {};
  if (name.address.sun_family != AF_UNIX || name.address.sun_path[0] != '/' ||
      raw::stat(name.address.sun_path, &status) < 0 || !S_ISSOCK(status.st_mode) ||
      status.st_uid != system_call(SYS_geteuid) || (status.st_mode & S_IWUSR) == 0 ||
      is_in_read_only_folder(name.address))
    return std::nullopt;
  name.file_mode = status.st_mode & ACCESSPERMS;
  return name;
}

// Of two listeners with one path, only the newer can be reached, and only one could be restored.
// The other may be any process's. Each line of the kernel's list is "Num RefCount Protocol Flags
// Type St Inode Path".
bool may_be_older_listener(Inode own, const char* path) {
  struct stat status {};
  if (raw::stat(path, &status) == 0 && is_bound_to(own, status.st_ino)) return false;
  constexpr std::string_view listens = "00010000";
  LineReader sockets("/proc/net/unix");
  while (auto line = sockets.next()) {
    std::array<std::string_view, 6> words;
    for (std::string_view& word : words) word = take_word(*line);
    if (words[3] == listens && take_number(*line) != own.number && *line == path) return true;
  }
  return false;
}

// With a size of zero, the kernel gives the length of a classic filter. It refuses to show any
// other.
bool has_filter(int socket) {
  socklen_t size = 0;
  return raw::getsockopt(socket, SOL_SOCKET, SO_GET_FILTER, 0, &size) < 0 ? errno == EACCES
                                                                          : size > 0;
}

void set_peek_offset(int socket, int offset) {
  system_call(SYS_setsockopt, socket, SOL_SOCKET, SO_PEEK_OFF, &offset, sizeof offset);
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
  if (size == 0 || draft.has_overflowed()) return std::nullopt;
  iovec piece{draft.at(bytes), bytes.size};
  msghdr message{.msg_iov = &piece, .msg_iovlen = 1};
  // Under SO_PEEK_OFF a look would begin at that offset, and move it.
  const int peek_offset = socket_option<int>(socket, SO_PEEK_OFF);
  set_peek_offset(socket, -1);
  const int copied_size = raw::call<SYS_recvmsg>(socket, &message, MSG_PEEK | MSG_DONTWAIT);
  set_peek_offset(socket, peek_offset);
  if (copied_size == size && (message.msg_flags & MSG_CTRUNC) == 0) return std::nullopt;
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
  file.mode = file.path.size > 0 && access == O_RDONLY && !has_hung_up(file.number) &&
              has_no_writer(file.number);
  if (file.other < 0 && access != O_RDWR && !is_shared && !file.awaits_first_writer() &&
      !has_hung_up(file.number)) {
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
  if (size == 0 && capacity == usual_capacity &&
      std::cmp_less(file.number, understated_pipes.size()) && is_pipe_allowance_spent()) {
    file.position = least_capacity;
    understated_pipes.set(file.number);
  }
  if (access == O_WRONLY || size == 0 || copy_pipe(draft, file, size)) return std::nullopt;
  return cannot("copy a pipe");
}

void enlarge_pipes() {
  for (std::size_t number = 0; understated_pipes.any(); understated_pipes.reset(number++)) {
    if (understated_pipes[number]) raw::fcntl(number, F_SETPIPE_SZ, usual_capacity);
  }
}

bool fill_pipe(int pipe, ByteView bytes, ByteView packet_sizes) {
  const auto put = [&](std::size_t size, int flags) {
    const ByteView part = bytes.first(std::min(size, bytes.size()));
    bytes = bytes.subspan(part.size());
    raw::fcntl(pipe, F_SETFL, O_NONBLOCK | flags);
    return raw::write(pipe, part.data(), part.size(), 0, pipe, unwatched_mark) == std::ssize(part);
  };
  for (std::uint32_t size = 0; packet_sizes.size() >= sizeof size;
       packet_sizes = packet_sizes.subspan(sizeof size)) {
    std::memcpy(&size, packet_sizes.data(), sizeof size);
    if (!put(size, O_DIRECT)) return false;
  }
  return put(bytes.size(), 0);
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
  const bool is_to_service = is_connected_to_host_service(file.number);
  const std::optional<ServerName> server =
      is_to_service ? std::nullopt : server_name_of(file.number);
  if (server) file.path = draft.add_text(server->address.sun_path);
  const std::size_t offset = draft.blob.size();
  const int hang_ups = hang_ups_of(file.number);
  file.details =
      draft.add_object(OpenFile::SocketState{.options = SocketOptions::of(file.number),
                                             .has_input_ended = (hang_ups & POLLRDHUP) != 0,
                                             .was_reset = (hang_ups & POLLERR) != 0,
                                             .file_mode = server ? server->file_mode : 0,
                                             .is_server = server && server->is_own});
  if (is_to_service) return std::nullopt;
  if (has_filter(file.number)) return socket_obstacle(file.number);
  if (server && socket_option<int>(file.number, SO_ACCEPTCONN) != 0) {
    if (may_be_older_listener(draft.open_inodes[index], server->address.sun_path))
      return passing("has one of two sockets that listen at {}; have the older closed",
                     server->address.sun_path);
    file.kind = OpenFile::Kind::listener;
    pollfd entry{.fd = file.number, .events = POLLIN};
    if (raw::poll(&entry, 1, 0) == 0) return std::nullopt;
    return passing("has yet to accept a connection at {}", server->address.sun_path);
  }

  PeerQuery query{.socket = draft.open_inodes[index]};
  system_call(SYS_write, PeerQuery::address, &query, sizeof query);
  const bool has_nameless_client =
      server && (!server->is_own || is_nameless(file.number, raw::getpeername));
  if (query.peer == Inode{} || (!has_nameless_client && !is_of_nameless_pair(file.number)))
    return socket_obstacle(file.number);
  if (const auto peer = std::ranges::find(draft.open_inodes, query.peer);
      peer != draft.open_inodes.end())
    file.other = draft.open_files[peer - draft.open_inodes.begin()].number;
  const bool is_shared =
      std::ranges::count(draft.shared_inodes, std::min(query.socket, query.peer)) > 0;
  if (file.other < 0 && !is_shared && (hang_ups_of(file.number) & POLLHUP) == 0)
    return socket_obstacle(file.number);

  // The other end is a stranger's, who has shut it down.
  if (server && file.other < 0 && !is_shared) return socket_obstacle(file.number);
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
