#include "cli/guardian/probate.hpp"

#include "base/error.hpp"

namespace tocsin::cli {
namespace {

Descriptor reopen(const agent::Address& port) {
  Descriptor socket(
      checked(::socket(port.storage.ss_family, SOCK_DGRAM | SOCK_CLOEXEC, 0), "make a socket"));
  checked(::bind(socket.get(), port.get(), port.length), "take over its port");
  return socket;
}

}  // namespace

Probate::Probate(EventLoop& loop, const agent::Settings& job, NodeId node,
                 const agent::Address& port, ByteView will)
    : executor_(agent::protocol_settings(job, node), job.key, will, Clock::now()),
      socket_(
          loop, reopen(port), job.nodes,
          {.on_datagram =
               [this](const agent::Address&, ByteView datagram) {
                 executor_.on_datagram(datagram);
                 deadline_.start(Duration::zero());
               },
           .on_port_unreachable = [this](NodeId gone) { executor_.on_port_unreachable(gone); }}),
      deadline_(loop, [this] { flush(); }) {
  flush();
}

void Probate::flush() {
  std::vector<protocol::Datagram> datagrams;
  executor_.flush(Clock::now(), datagrams);
  socket_.send(datagrams);
  deadline_.start(executor_.next_deadline());
}

}  // namespace tocsin::cli
