#include "sim/scenarios/attacker.hpp"

#include <utility>

namespace tocsin::sim {
namespace {

void tamper(Cluster& cluster, protocol::Datagram& datagram) {
  Random& random = cluster.random();
  Bytes& bytes = datagram.bytes;
  switch (random.below(3)) {
    case 0:
      bytes[random.below(bytes.size())] ^= std::byte{1} << random.below(8);
      break;
    case 1:
      bytes.resize(random.below(bytes.size()));
      break;
    default:
      datagram.to = node_at(random.below(cluster.options().nodes));
  }
}

}  // namespace

void start_attacker(Cluster& cluster, double share, Duration delay_max) {
  cluster.network().intercept([&cluster, share, delay_max](NodeId, const protocol::Datagram& sent) {
    Random& random = cluster.random();
    if (!random.chance(share)) return false;
    protocol::Datagram copy = sent;
    if (random.chance(0.3)) tamper(cluster, copy);
    cluster.scheduler().after(random.up_to(delay_max), [&cluster, copy = std::move(copy)] {
      cluster.network().inject(copy.to, copy.bytes);
    });
    return false;
  });
}

}  // namespace tocsin::sim
