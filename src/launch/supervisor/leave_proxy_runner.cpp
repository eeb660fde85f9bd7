#include "launch/supervisor/leave_proxy_runner.hpp"

#include "base/error.hpp"

namespace tocsin::launch {
namespace {

Descriptor reopen(const agent::SocketAddress& port) {
  Descriptor socket(
      checked(::socket(port.storage.ss_family, SOCK_DGRAM | SOCK_CLOEXEC, 0), "make a socket"));
  checked(::bind(socket.get(), port.get(), port.length), "take over its port");
  return socket;
}

std::vector<agent::NodeAddress> nodes_after(std::span<const protocol::ViewChange> views,
                                            agent::AgentSettings job) {
  job.set_newcomers(views);
  return std::move(job.nodes);
}

}  // namespace

LeaveProxyRunner::LeaveProxyRunner(EventLoop& loop, const agent::AgentSettings& job, NodeId node,
                                   const agent::SocketAddress& port, ByteView saved_state)
    : leave_proxy_(agent::protocol_settings(job, node), job.key, saved_state, Clock::now()),
      nodes_(nodes_after(leave_proxy_.history(), job)),
      socket_(loop, reopen(port), nodes_,
              {.on_datagram =
                   [this](const agent::SocketAddress&, ByteView datagram) {
                     leave_proxy_.on_datagram(datagram);
                     deadline_.start(Duration::zero());
                   },
               .on_port_unreachable = [](NodeId) {}}),
      deadline_(loop, [this] { flush(); }) {
  flush();
}

void LeaveProxyRunner::flush() {
  std::vector<protocol::Datagram> datagrams;
  leave_proxy_.flush(Clock::now(), datagrams);
  socket_.send(datagrams);
  deadline_.start(leave_proxy_.next_deadline());
}

}  // namespace tocsin::launch
