// A real node among peers that hold the key and say anything at all, while its own ranks revoke,
// vote and die, and time passes.
#include "protocol/node.hpp"

#include <map>

#include "base/context_id_ranges.hpp"
#include "input.hpp"

using namespace tocsin;
using namespace tocsin::protocol;

namespace {

class Trial {
 public:
  explicit Trial(fuzz::Input input)
      : input_(input),
        settings_{
            .job = JobId{1},
            .self = node_at(input_.below(2)),
            .node_count = 2 + input_.below(5),
            .degree_limit = input_.draw<bool>() ? std::optional<std::size_t>(2) : std::nullopt},
        node_(settings_, fuzz::secret, now_) {
    for (std::size_t index = 0; index < settings_.node_count; ++index) {
      members_.push_back({node_at(index)});
    }
  }

  void run() {
    while (!input_.empty()) {
      const std::size_t choice = input_.below(16);
      choice < 8 ? hear_from_a_peer() : act_locally(choice - 8);
      flush();
    }
  }

 private:
  NodeId some_peer() {
    return node_at((index_of(settings_.self) + 1 + input_.below(members_.size() - 1)) %
                   members_.size());
  }

  void hear_from_a_peer() {
    const NodeId from = some_peer();
    Traffic traffic{.view = node_.view() + input_.draw<std::uint32_t>(),
                    .number = ++numbers_[from],
                    .ack = input_.draw<SelectiveAck>()};
    wire::Writer(traffic.unreliable).put(wire::encode(input_.draw<ControlMessage>()));
    Bytes datagram =
        wire::encode(ControlPacket{.from = from, .to = settings_.self, .body = traffic});
    authenticator_.seal(datagram);
    if (datagram.size() <= datagram_size_max) node_.on_datagram(now_, datagram);
  }

  // The node's own agent is trusted, so these keep to the rules.
  void act_locally(std::size_t choice) {
    const ProcessId rank{settings_.self};
    switch (choice) {
      case 0:
        return node_.revoke(input_.draw<ContextId>());
      case 1:
        return node_.agree(rank, {.sequence = agreements_++}, members_, input_.draw<Vote>());
      case 2:
        return node_.report_death({rank});
      case 3: {
        const NodeId peer = some_peer();
        return node_.on_probe_result(now_, peer, static_cast<ProbeResult>(input_.below(3)));
      }
      case 4:
        return node_.leave();
      case 5:
        return node_.report_stalled_link(now_, some_peer(), now_ - 2s);
      default:
        // In short steps, or the node would take the leap for a stall of its own.
        for (std::size_t steps = input_.below(16); steps > 0; --steps) {
          now_ += choice == 6 ? 15ms : 150ms;
          flush();
        }
    }
  }

  void flush() {
    Effects effects;
    node_.flush(now_, effects);
    // The agent uses these as indices.
    const auto check = [this](NodeId node) { TOCSIN_ASSERT(index_of(node) < members_.size()); };
    for (const Datagram& datagram : effects.datagrams) check(datagram.to);
    for (const Event& event : effects.events) {
      if (const auto* died = std::get_if<Died>(&event)) check(died->death.process.node);
      if (const auto* probe = std::get_if<ProbeWanted>(&event)) check(probe->node);
      if (const auto* change = std::get_if<ViewChanged>(&event)) {
        for (const Eviction& eviction : change->evictions) check(eviction.node);
      }
      if (const auto* revoked = std::get_if<Revoked>(&event)) {  // As Board::post_revoke demands.
        TOCSIN_ASSERT(revoked->group.id < ContextIdRanges{members_.size()}.end());
        TOCSIN_ASSERT(revoked->group != self_group);
      }
      if (std::holds_alternative<DrainWanted>(event)) node_.on_channels_drained();
    }
  }

  fuzz::Input input_;
  Settings settings_;
  Instant now_ = Instant{} + 1h;
  Node node_;
  Authenticator authenticator_{fuzz::secret, settings_.job};
  std::vector<ProcessId> members_;
  std::map<NodeId, std::uint64_t> numbers_;
  std::uint64_t agreements_ = 0;
};

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  Trial({data, size}).run();
  return 0;
}
