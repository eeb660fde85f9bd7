#include "snapshot/image/socket_pairs.hpp"

#include <linux/netlink.h>
#include <linux/sock_diag.h>
#include <linux/unix_diag.h>
#include <sys/socket.h>

#include <array>

#include "snapshot/image/other_holders.hpp"
#include "snapshot/image/remote.hpp"
#include "snapshot/image/system_call.hpp"

namespace tocsin::image {

namespace {

// The inode number with which an attribute of the socket begins, or zero. See sock_diag(7).
std::uint32_t ask_kernel(Inode socket, std::uint32_t show, std::uint16_t attribute) {
  struct Request {
    nlmsghdr header;
    unix_diag_req body;
  };
  struct Reply {
    nlmsghdr header;
    unix_diag_msg body;
    nlattr attribute;
    std::uint32_t number;
  };
  const Request request{{.nlmsg_len = sizeof request,
                         .nlmsg_type = SOCK_DIAG_BY_FAMILY,
                         .nlmsg_flags = NLM_F_REQUEST},
                        {.sdiag_family = AF_UNIX,
                         .udiag_ino = static_cast<std::uint32_t>(socket.number),
                         .udiag_show = show,
                         .udiag_cookie = {UINT32_MAX, UINT32_MAX}}};
  const long kernel =
      system_call(SYS_socket, AF_NETLINK, SOCK_DGRAM | SOCK_CLOEXEC, NETLINK_SOCK_DIAG);
  Reply reply{};
  system_call(SYS_sendto, kernel, &request, sizeof request, MSG_DONTWAIT, 0, 0);
  system_call(SYS_recvfrom, kernel, &reply, sizeof reply, MSG_DONTWAIT, 0, 0);
  system_call(SYS_close, kernel);
  const bool has_it =
      reply.header.nlmsg_type == SOCK_DIAG_BY_FAMILY && reply.attribute.nla_type == attribute;
  return has_it ? reply.number : 0;
}

}  // namespace

bool is_bound_to(Inode socket, std::uint64_t file_number) {
  return ask_kernel(socket, UDIAG_SHOW_VFS, UNIX_DIAG_VFS) ==
         static_cast<std::uint32_t>(file_number);
}

void SocketPairs::on_made(pid_t thread, const user_regs_struct& call) {
  const auto ends = read_remote<std::array<int, 2>>(thread, call.r10);
  if (call.rax != 0 || !ends) return;
  const Inode first = inode_behind(thread, ends->front());
  const Inode second = inode_behind(thread, ends->back());
  if (first == Inode{} || second == Inode{}) return;
  peers_[first] = second;
  peers_[second] = first;
}

void SocketPairs::answer(pid_t thread, std::uint64_t address) const {
  std::optional<PeerQuery> query = read_remote<PeerQuery>(thread, address);
  if (!query) return;
  query->peer = peer_of(query->socket);
  write_remote(thread, address, &*query, sizeof *query);
}

Inode SocketPairs::peer_of(Inode socket) const {
  const auto found = peers_.find(socket);
  if (found != peers_.end()) return found->second;
  const std::uint32_t peer = ask_kernel(socket, UDIAG_SHOW_PEER, UNIX_DIAG_PEER);
  return peer != 0 ? Inode{socket.device, peer} : Inode{};
}

void SocketPairs::forget_closed(const std::function<std::set<Inode>()>& list_open) {
  constexpr std::size_t growth_min = 1024;
  if (peers_.size() < 2 * kept_count_ + growth_min) return;
  const std::set<Inode> open = list_open();
  std::erase_if(peers_, [&](const auto& pair) {
    return !open.contains(pair.first) && !open.contains(pair.second);
  });
  kept_count_ = peers_.size();
}

}  // namespace tocsin::image
