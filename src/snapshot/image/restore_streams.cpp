#include "snapshot/image/restore_streams.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/un.h>

#include <climits>
#include <filesystem>

#include "base/error.hpp"
#include "base/pipe.hpp"
#include "snapshot/image/host.hpp"
#include "snapshot/image/open_again.hpp"
#include "snapshot/image/proc.hpp"
#include "snapshot/image/save_streams.hpp"

namespace tocsin::image {
namespace {

using SocketState = OpenFile::SocketState;

// For reading and writing, which never waits for another end. An empty path stands for a new pipe.
Descriptor open_pipe(const std::string& path) {
  const std::string action = path.empty() ? "create a pipe" : fmt::format("open {} again", path);
  const auto open_entry = [&] { return ::open(path.c_str(), O_PATH | O_NOFOLLOW); };
  const Descriptor entry = path.empty()
                               ? make_pipe().reading
                               : Descriptor(checked(look_up_afresh(path, open_entry), action));
  struct stat status {};
  if (::fstat(entry.get(), &status) < 0 || !S_ISFIFO(status.st_mode))
    throw Error(fmt::format("somebody else has changed {}: it is no longer a pipe", path));
  const ShortText link("/proc/self/fd/{}", entry.get());
  return Descriptor(checked(::open(link.c_str(), O_RDWR | O_NONBLOCK), action));
}

void refill(int writer, ByteView bytes) {
  if (!bytes.empty() && ::write(writer, bytes.data(), bytes.size()) != std::ssize(bytes))
    throw Error("cannot put back the unread bytes of a socket");
}

std::array<int, 2> make_pipe_ends(SavedEnd first, SavedEnd second) {
  Descriptor pipe = open_pipe(first.image->text(first.file->path));
  ::fcntl(pipe.get(), F_SETPIPE_SZ, static_cast<int>(first.file->position));
  // Each end that can read has a copy of the same bytes.
  const SavedEnd reader = first.file->details.size > 0 || second.file == nullptr ? first : second;
  if (!fill_pipe(pipe.get(), reader.image->bytes(reader.file->details),
                 reader.image->bytes(reader.file->packets)))
    throw Error("cannot put back the unread bytes of a pipe\n  Raise fs.pipe-user-pages-soft.");
  const auto open_end = [&](const OpenFile* end) {
    const int access = end != nullptr ? end->status_flags & O_ACCMODE : O_WRONLY;
    const ShortText link("/proc/self/fd/{}", pipe.get());
    return checked(::open(link.c_str(), access | O_NONBLOCK), "create a pipe");
  };
  if (!first.file->awaits_first_writer()) return {open_end(first.file), open_end(second.file)};
  pipe.reset(open_end(first.file));  // A reader that is opened from now on has seen no writer.
  return {open_end(first.file), open_end(first.file)};
}

SocketState state_of(SavedEnd saved) {
  return saved.image->array<SocketState>({saved.file->details.offset, sizeof(SocketState)})[0];
}

void set_state(int socket, const SocketState& state) {
  state.options.apply_to(socket);
  if (state.has_input_ended != 0) ::shutdown(socket, SHUT_RD);
}

int type_of(SavedEnd end) {
  return static_cast<int>(end.file->position) | SOCK_NONBLOCK | SOCK_CLOEXEC;
}

// For bind(2) or connect(2).
int call_with_path(const auto& call, const Descriptor& socket, const std::string& path) {
  sockaddr_un address{.sun_family = AF_UNIX};
  path.copy(address.sun_path, sizeof address.sun_path - 1);
  return call(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address);
}

// The saved listener's file outlasts it, and no new socket can be bound to that. The probe is of a
// type that no listener has, so that a live one does not notice it.
void remove_dead_socket_file(const std::string& path) {
  struct stat status {};
  if (::lstat(path.c_str(), &status) < 0) return;
  const Descriptor probe(::socket(AF_UNIX, SOCK_DGRAM, 0));
  if (!S_ISSOCK(status.st_mode) || status.st_uid != ::geteuid() ||
      call_with_path(::connect, probe, path) == 0 || errno != ECONNREFUSED)
    throw HostMismatch(
        fmt::format("somebody else uses {}, where the saved process listened", path));
  ::unlink(path.c_str());
}

Descriptor listen_at_path_of(SavedEnd end) {
  const std::string path = end.image->text(end.file->path);
  const std::string action = fmt::format("listen at {} again", path);
  remove_dead_socket_file(path);
  Descriptor listener(checked(::socket(AF_UNIX, type_of(end), 0), action));
  // No checkpoint carries a socket's file to another host, nor a folder that holds nothing else.
  const mode_t mask = ::umask(S_IRWXG | S_IRWXO);
  std::error_code ignored;
  std::filesystem::create_directories(std::filesystem::path(path).parent_path(), ignored);
  ::umask(~state_of(end).file_mode & ACCESSPERMS);
  checked(call_with_path(::bind, listener, path), action);
  ::umask(mask);
  checked(::listen(listener.get(), SOMAXCONN), action);
  return listener;
}

// The two ends get their names from a listener that lasts only for this.
std::array<int, 2> connect_by_path(SavedEnd first) {
  const std::string path = first.image->text(first.file->path);
  const std::string action = fmt::format("connect to {} again", path);
  const Descriptor listener = listen_at_path_of(first);
  Descriptor client(::socket(AF_UNIX, type_of(first), 0));
  checked(call_with_path(::connect, client, path), action);
  std::array ends{
      client.release(),
      checked(::accept4(listener.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC), action)};
  if (state_of(first).is_server != 0) std::swap(ends[0], ends[1]);
  return ends;
}

std::array<int, 2> make_sockets(SavedEnd first, SavedEnd second) {
  std::array<int, 2> sockets{};
  if (first.file->path.size > 0) {
    sockets = connect_by_path(first);
  } else {
    checked(::socketpair(AF_UNIX, type_of(first), 0, sockets.data()), "create a pair of sockets");
  }
  const auto send_unread = [](int sender, SavedEnd receiver) {
    const int size = INT_MAX / 2;
    ::setsockopt(sender, SOL_SOCKET, SO_SNDBUF, &size, sizeof size);
    refill(sender, receiver.image->bytes(receiver.file->details).subspan(sizeof(SocketState)));
  };
  send_unread(sockets[1], first);
  if (second.file != nullptr) {
    send_unread(sockets[0], second);
    set_state(sockets[1], state_of(second));
  } else if (state_of(first).was_reset != 0) {
    // The caller closes the second end with this byte unread, which resets the first again.
    refill(sockets[0], std::array{std::byte{}});
  }
  set_state(sockets[0], state_of(first));
  return sockets;
}

}  // namespace

Descriptor make_listener(SavedEnd saved) {
  Descriptor listener = listen_at_path_of(saved);
  set_state(listener.get(), state_of(saved));
  return listener;
}

std::array<int, 2> make_stream(SavedEnd first, SavedEnd second) {
  return first.file->kind == OpenFile::Kind::pipe ? make_pipe_ends(first, second)
                                                  : make_sockets(first, second);
}

}  // namespace tocsin::image
