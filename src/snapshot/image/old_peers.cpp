#include "snapshot/image/old_peers.hpp"

#include <sys/socket.h>

#include <algorithm>
#include <cstring>
#include <utility>

#include "snapshot/image/call_filter.hpp"
#include "snapshot/image/old_pids.hpp"

namespace tocsin::image {
namespace {

struct Peer {
  int descriptor = 0;
  pid_t known_pid = 0;
  ino_t socket = 0;  // Since the last restore, or zero if there has been none.
};

// As many as an image holds descriptors. Only the pages in use cost memory.
constexpr std::size_t table_size = 1 << 16;
std::array<std::array<Peer, table_size>, 2> tables;  // Saves take them in turn.
std::span<Peer> peers;
bool is_restored = false;
bool passes_credentials = false;

ino_t inode_of(int socket) {
  struct stat status {};
  system_call(SYS_fstat, socket, &status);
  return status.st_ino;
}

pid_t known_peer_of(int socket, pid_t real) {
  const auto found = std::ranges::find(peers, inode_of(socket), &Peer::socket);
  if (found != peers.end()) return found->known_pid;
  return is_restored && real > 0 ? known_pid_of(real) : real;
}

// The tracer edits the pids in them (family/id_calls.hpp).
void stop_messages() {
  install_call_filter(std::to_array<CallPattern>({{SYS_recvmsg}, {SYS_sendmsg}}), 0);
}

}  // namespace

void note_peers(const Draft& draft) {
  auto& table = tables[peers.data() == tables[0].data() ? 1 : 0];
  std::size_t count = 0;
  for (const OpenFile& file : draft.open_files) {
    if (file.kind != OpenFile::Kind::socket_pair || count == table_size) continue;
    ucred peer{};
    socklen_t size = sizeof peer;
    raw::getsockopt(file.number, SOL_SOCKET, SO_PEERCRED, &peer, &size);
    table[count++] = {file.number, known_peer_of(file.number, peer.pid), inode_of(file.number)};
    int passes = 0;
    size = sizeof passes;
    raw::getsockopt(file.number, SOL_SOCKET, SO_PASSCRED, &passes, &size);
    passes_credentials |= passes != 0;
  }
  peers = std::span(table).first(count);
}

void renew_peers() {
  is_restored = true;
  for (Peer& peer : peers) peer.socket = inode_of(peer.descriptor);
  if (passes_credentials) stop_messages();
}

long use_credentials(const SystemCall& call) {
  const long result = tocsin_system_call(&call);
  if (result < 0) return result;
  if (call.number == SYS_setsockopt) {
    if (!std::exchange(passes_credentials, true)) stop_messages();
  } else if (*reinterpret_cast<const socklen_t*>(call.arguments[4]) >= sizeof(pid_t)) {
    pid_t& pid = reinterpret_cast<ucred*>(call.arguments[3])->pid;
    pid = known_peer_of(static_cast<int>(call.arguments[0]), pid);
  }
  return result;
}

}  // namespace tocsin::image
