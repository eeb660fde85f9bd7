// Both ends of a leave notice by proxy, among peers that hold the key and send any kind of packet.
#include "input.hpp"
#include "protocol/membership/leave_proxy.hpp"
#include "protocol/node.hpp"

using namespace tocsin;
using namespace tocsin::protocol;

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  fuzz::Input input(data, size);
  const Settings settings{
      .job = JobId{1}, .self = node_at(input.below(2)), .node_count = 2 + input.below(5)};
  const Authenticator authenticator(fuzz::secret, settings.job);
  Instant now = Instant{} + 1h;
  Node node(settings, fuzz::secret, now);
  LeaveProxy proxy(settings, fuzz::secret, wire::encode(paxos::SavedAcceptorState{settings.job}),
                   now);
  std::size_t node_count = settings.node_count;  // A view may admit more.
  const auto check = [&](NodeId other) { TOCSIN_ASSERT(index_of(other) < node_count); };

  for (; !input.empty(); now += input.below(4) * 50ms) {
    auto packet = input.draw<ControlPacket>();
    packet.version = wire_version;
    packet.to = settings.self;
    if (input.draw<bool>()) {
      auto leave = input.draw<paxos::ProxyLeave>();
      leave.leave_notice.node = packet.from;
      packet.body = leave;
    }
    Bytes datagram = wire::encode(packet);
    authenticator.seal(datagram);
    if (datagram.size() > datagram_size_max) continue;
    node.on_datagram(now, datagram);
    proxy.on_datagram(datagram);

    Effects effects;
    node.flush(now, effects);
    proxy.flush(now, effects.datagrams);
    for (const Event& event : effects.events) {
      if (const auto* change = std::get_if<ViewChanged>(&event)) {
        node_count += change->admissions.size();
        for (const Admission& admission : change->admissions) check(admission.node);
        for (const Eviction& eviction : change->evictions) check(eviction.node);
      }
      if (std::holds_alternative<DrainWanted>(event)) node.on_channels_drained();
    }
    for (const Datagram& sent : effects.datagrams) check(sent.to);
  }
  return 0;
}
