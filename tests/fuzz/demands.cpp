// Other hosts' demands to stop, to leave or to take a checkpoint, and their votes on whose turn it
// is.
#include "agent/protect/demands.hpp"

#include "agent/topics.hpp"
#include "input.hpp"

using namespace tocsin;
using namespace tocsin::agent;

namespace {

// These two have the encodings that Demands expects.
Bytes draw_demand(fuzz::Input& input) {
  Bytes bytes;
  wire::Writer writer(bytes);
  writer.put(big_endian(~input.draw<std::uint64_t>()));
  writer.put(input.draw<Demand::State>());
  writer.put(input.draw<std::string>());
  return bytes;
}

Bytes draw_turn(fuzz::Input& input) {
  Bytes bytes;
  wire::Writer writer(bytes);
  writer.put(input.draw<bool>());
  writer.put(input.draw<Demand::State>());
  writer.put(input.draw<NodeId>());
  writer.put(input.draw<std::uint64_t>());
  return bytes;
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const AgentSettings settings{.nodes = {{"a"}, {"b"}, {"c"}}, .rank_count = 2};
  const protocol::Placement placement(shape_of(settings));
  EventLoop loop;
  protocol::Node node({.node_count = settings.nodes.size()}, fuzz::secret, Instant{});
  EventLog log("", NodeId{});
  WaitRegistry waits;
  const AgentContext context{settings, loop, node, log, waits};
  Demands demands(context, [] {});

  for (fuzz::Input input(data, size); !input.empty();) {
    if (input.below(4) == 0) {
      demands.on_decided({.notes = {input.draw<bool>() ? draw_turn(input) : input.draw<Bytes>()}});
    } else {
      const std::uint64_t subject = (input.below(2) << 16) + input.draw<std::uint64_t>();
      demands.on_announced(
          {{0, subject}, input.draw<bool>() ? draw_demand(input) : input.draw<Bytes>()});
    }
    if (demands.halts(placement) && demands.has_turn(settings.self)) demands.refuse_to_leave("no");
    static_cast<void>(demands.refusal_count());
    static_cast<void>(demands.stays_any_but(settings.self));
  }
  return 0;
}
