#include "agent/protect/demands.hpp"

#include <algorithm>
#include <ranges>

#include "agent/topics.hpp"

namespace tocsin::agent {
namespace {

// The subject of a departure is the host's index, which is below these.
constexpr std::uint64_t checkpoint_subject = 1 << 16;
constexpr std::uint64_t stop_subject = checkpoint_subject + 1;

}  // namespace

void Demands::ask_for_checkpoint(std::uint64_t stamp) {
  announce(checkpoint_subject, wire::encode(big_endian(~stamp)));  // The least payload wins.
}

void Demands::ask_to_leave(NodeId host, const std::string& cause) {
  announce(index_of(host), wire::encode(cause));
}

void Demands::ask_to_stop(const std::string& cause) { announce(stop_subject, wire::encode(cause)); }

void Demands::announce(std::uint64_t subject, Bytes payload) {
  context_.node.announce({{static_cast<std::uint8_t>(Topic::demand), subject}, std::move(payload)});
}

void Demands::on_announced(const protocol::Announcement& announcement) {
  const std::uint64_t subject = announcement.key.subject;
  if (subject == checkpoint_subject) {
    const auto stamp = wire::decode<BigEndian>(announcement.payload);
    if (stamp) wanted_stamp_ = ~be64toh(std::bit_cast<std::uint64_t>(*stamp));
    return on_change_();
  }
  const std::string cause = wire::decode<std::string>(announcement.payload).value_or("");
  if (subject == stop_subject) {
    stop_ = cause;
  } else if (subject < context_.settings.nodes.size()) {
    departures_[node_at(subject)] = cause;
    std::ptrdiff_t majority = 0;
    for (std::size_t index = 0; index < context_.settings.nodes.size(); ++index) {
      if (context_.node.is_evicted(node_at(index))) continue;
      majority += departures_.contains(node_at(index)) ? 1 : -1;
    }
    if (majority > 0 && !stop_) ask_to_stop(stop_.emplace(cause));
  }
  on_change_();
}

const std::string* Demands::departure_of(NodeId host) const {
  const auto found = departures_.find(host);
  return found != departures_.end() ? &found->second : nullptr;
}

std::optional<NodeId> Demands::next_to_leave(const protocol::Placement& placement) const {
  for (const NodeId host : departures_ | std::views::keys) {
    if (placement.has_ranks(host)) return host;
  }
  return std::nullopt;
}

}  // namespace tocsin::agent
