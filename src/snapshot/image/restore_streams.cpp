#include "snapshot/image/restore_streams.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/socket.h>
#include <sys/stat.h>

#include <climits>

#include "base/error.hpp"
#include "base/pipe.hpp"
#include "snapshot/image/open_again.hpp"
#include "snapshot/image/proc.hpp"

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
    throw Error("cannot put back the unread bytes of a pipe or a socket");
}

std::array<int, 2> make_pipe_ends(SavedEnd first, SavedEnd second) {
  const Descriptor pipe = open_pipe(first.image->text(first.file->path));
  ::fcntl(pipe.get(), F_SETPIPE_SZ, static_cast<int>(first.file->position));
  // Each end that can read has a copy of the same bytes.
  const SavedEnd reader = first.file->details.size > 0 || second.file == nullptr ? first : second;
  refill(pipe.get(), reader.image->bytes(reader.file->details));
  const auto open_end = [&](const OpenFile* end) {
    const int access = end != nullptr ? end->status_flags & O_ACCMODE : O_WRONLY;
    const ShortText link("/proc/self/fd/{}", pipe.get());
    return checked(::open(link.c_str(), access | O_NONBLOCK), "create a pipe");
  };
  return {open_end(first.file), open_end(second.file)};
}

// `size` is as getsockopt gives it. The kernel doubles what it is asked for, up to its limit.
void set_send_buffer(int socket, int size) {
  const int half = size / 2;
  ::setsockopt(socket, SOL_SOCKET, SO_SNDBUF, &half, sizeof half);
}

void set_state(int socket, SavedEnd saved) {
  SocketState state;
  std::memcpy(&state, saved.image->bytes(saved.file->details).data(), sizeof state);
  set_send_buffer(socket, state.send_buffer_size);
  ::setsockopt(socket, SOL_SOCKET, SO_RCVTIMEO, &state.receive_timeout, sizeof(timeval));
  ::setsockopt(socket, SOL_SOCKET, SO_SNDTIMEO, &state.send_timeout, sizeof(timeval));
  if (state.has_input_ended != 0) ::shutdown(socket, SHUT_RD);
}

std::array<int, 2> make_sockets(SavedEnd first, SavedEnd second) {
  std::array<int, 2> sockets{};
  const int type = static_cast<int>(first.file->position) | SOCK_NONBLOCK | SOCK_CLOEXEC;
  checked(::socketpair(AF_UNIX, type, 0, sockets.data()), "create a pair of sockets");
  const auto send_unread = [](int sender, SavedEnd receiver) {
    set_send_buffer(sender, INT_MAX);
    refill(sender, receiver.image->bytes(receiver.file->details).subspan(sizeof(SocketState)));
  };
  send_unread(sockets[1], first);
  if (second.file != nullptr) {
    send_unread(sockets[0], second);
    set_state(sockets[1], second);
  }
  set_state(sockets[0], first);
  return sockets;
}

}  // namespace

std::array<int, 2> make_stream(SavedEnd first, SavedEnd second) {
  return first.file->kind == OpenFile::Kind::pipe ? make_pipe_ends(first, second)
                                                  : make_sockets(first, second);
}

}  // namespace tocsin::image
