#include "agent/network/datagram_socket.hpp"

#include <netinet/in.h>
#include <sys/socket.h>
// This header needs the ones above.
#include <linux/errqueue.h>

#include <algorithm>
#include <cerrno>
#include <cstring>

#include "base/socket_option.hpp"

namespace tocsin::agent {
namespace {

// Room for everything that the neighbors send while this node is paused.
constexpr int buffer_size = 8 << 20;

}  // namespace

DatagramSocket::DatagramSocket(EventLoop& loop, Descriptor socket,
                               const std::vector<NodeAddress>& nodes, Handlers handlers)
    : nodes_(nodes), handlers_(std::move(handlers)) {
  // Each of these may be refused: the forced sizes need privilege, and a socket has one family.
  for (const int name : {SO_RCVBUF, SO_SNDBUF, SO_RCVBUFFORCE, SO_SNDBUFFORCE}) {
    set_option(socket.get(), SOL_SOCKET, name, buffer_size);
  }
  set_option(socket.get(), IPPROTO_IP, IP_RECVERR, 1);
  set_option(socket.get(), IPPROTO_IPV6, IPV6_RECVERR, 1);
  // The priority of interactive traffic, so that notices overtake bulk data in the local queues.
  set_option(socket.get(), SOL_SOCKET, SO_PRIORITY, 6);

  socket_ = IoWatcher(loop, std::move(socket), EPOLLIN, [this](std::uint32_t events) {
    if ((events & EPOLLERR) != 0) receive_errors();
    receive();
  });
}

void DatagramSocket::send(std::span<const protocol::Datagram> datagrams) {
  std::array<mmsghdr, batch_size> headers;
  std::array<iovec, batch_size> parts;
  bool retried = false;
  while (!datagrams.empty()) {
    if (datagrams.front().from_new_port) {
      send_from_new_port(datagrams.front());
      datagrams = datagrams.subspan(1);
      continue;
    }
    const auto batch = datagrams.first(std::min(datagrams.size(), batch_size));
    const auto count = static_cast<std::size_t>(
        std::ranges::find_if(batch, &protocol::Datagram::from_new_port) - batch.begin());
    for (std::size_t i = 0; i < count; ++i) {
      const SocketAddress& address = nodes_[index_of(datagrams[i].to)].address;
      parts[i] = {const_cast<std::byte*>(datagrams[i].bytes.data()), datagrams[i].bytes.size()};
      headers[i].msg_hdr = {.msg_name = const_cast<sockaddr*>(address.get()),
                            .msg_namelen = address.length,
                            .msg_iov = &parts[i],
                            .msg_iovlen = 1};
    }
    const int sent = ::sendmmsg(socket_.get(), headers.data(), count, MSG_DONTWAIT);
    // A first failure may report an ICMP error for an earlier datagram to another node, so retry.
    retried = sent <= 0 && !retried;
    if (!retried) datagrams = datagrams.subspan(std::max(sent, 1));
  }
}

void DatagramSocket::send_from_new_port(const protocol::Datagram& datagram) const {
  const SocketAddress& address = nodes_[index_of(datagram.to)].address;
  const Descriptor socket(::socket(address.storage.ss_family, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  if (!socket || ::connect(socket.get(), address.get(), address.length) < 0) return;
  ::send(socket.get(), datagram.bytes.data(), datagram.bytes.size(), MSG_DONTWAIT);
}

void DatagramSocket::receive() {
  // Enough to drain the socket after a pause, before any timeout is checked. The limit keeps a
  // flood of garbage from starving the event loop.
  constexpr int batches_max = 64;
  std::array<mmsghdr, batch_size> headers;
  std::array<iovec, batch_size> parts;
  for (int batch = 0; batch < batches_max; ++batch) {
    for (std::size_t i = 0; i < batch_size; ++i) {
      parts[i] = {buffers_[i].data(), buffers_[i].size()};
      headers[i].msg_hdr = {.msg_name = &senders_[i].storage,
                            .msg_namelen = sizeof(sockaddr_storage),
                            .msg_iov = &parts[i],
                            .msg_iovlen = 1};
    }
    const int count = ::recvmmsg(socket_.get(), headers.data(), batch_size, MSG_DONTWAIT, nullptr);
    if (count < 0 && errno != EAGAIN) continue;
    for (int i = 0; i < count; ++i) {
      senders_[i].length = headers[i].msg_hdr.msg_namelen;
      handlers_.on_datagram(senders_[i], ByteView(buffers_[i]).first(headers[i].msg_len));
    }
    if (count < static_cast<int>(batch_size)) return;
  }
}

void DatagramSocket::receive_errors() {
  for (std::size_t i = 0; i < batch_size; ++i) {
    SocketAddress target;
    alignas(cmsghdr) std::array<char, 256> control;
    msghdr header{.msg_name = &target.storage,
                  .msg_namelen = sizeof target.storage,
                  .msg_control = control.data(),
                  .msg_controllen = control.size()};
    if (::recvmsg(socket_.get(), &header, MSG_ERRQUEUE | MSG_DONTWAIT) < 0) return;
    target.length = header.msg_namelen;

    const cmsghdr* part = CMSG_FIRSTHDR(&header);
    if (part == nullptr || part->cmsg_len < CMSG_LEN(sizeof(sock_extended_err))) continue;
    sock_extended_err error{};
    std::memcpy(&error, CMSG_DATA(part), sizeof error);
    if (error.ee_errno != ECONNREFUSED) continue;

    if (const auto node = node_with(target, nodes_)) handlers_.on_port_unreachable(*node);
  }
}

}  // namespace tocsin::agent
