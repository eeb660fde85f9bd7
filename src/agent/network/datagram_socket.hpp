#pragma once

#include <array>
#include <functional>
#include <span>
#include <vector>

#include "agent/network/address.hpp"
#include "base/event_loop.hpp"
#include "protocol/effects.hpp"

namespace tocsin::agent {

// The node's UDP socket. It sends and receives in batches and never blocks: a datagram that does
// not fit in the buffer is dropped, as it could be in the network.
class DatagramSocket {
 public:
  struct Handlers {
    std::function<void(const SocketAddress& sender, ByteView datagram)> on_datagram;
    // That node's kernel, or a firewall, says that nothing is bound to the port.
    std::function<void(NodeId node)> on_port_unreachable;
  };

  // `nodes` must outlive the socket, and may grow.
  DatagramSocket(EventLoop& loop, Descriptor socket, const std::vector<NodeAddress>& nodes,
                 Handlers handlers);

  void send(std::span<const protocol::Datagram> datagrams);
  [[nodiscard]] int get() const { return socket_.get(); }

 private:
  static constexpr std::size_t batch_size = 64;
  using Buffer = std::array<std::byte, 1500>;

  void send_from_new_port(const protocol::Datagram& datagram) const;
  void receive();
  void receive_errors();

  const std::vector<NodeAddress>& nodes_;
  Handlers handlers_;
  IoWatcher socket_;
  std::vector<Buffer> buffers_{batch_size};
  std::vector<SocketAddress> senders_{batch_size};
};

}  // namespace tocsin::agent
