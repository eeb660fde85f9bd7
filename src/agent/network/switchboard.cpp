#include "agent/network/switchboard.hpp"

#include <algorithm>

#include "agent/limits.hpp"

namespace tocsin::agent {

Switchboard::Switchboard(const Context& context, Descriptor socket, Handlers handlers)
    : context_(context),
      handlers_(std::move(handlers)),
      handshake_(context.settings.key, context.settings.job, context.settings.self,
                 context.settings.nodes.size()),
      listener_(context.loop, std::move(socket), handshake_,
                {.judge = std::bind_front(&Switchboard::judge_incoming, this),
                 .on_accepted = std::bind_front(&Switchboard::hand_over, this),
                 .on_stranger = handlers_.on_stranger}),
      dialler_(context.loop, context.settings.nodes, handshake_,
               std::min<std::size_t>(descriptor_limit() / 32, 512),
               {.judge = std::bind_front(&Switchboard::judge_outgoing, this),
                .on_connected = std::bind_front(&Switchboard::hand_over, this),
                .on_unreachable = [this](NodeId node) {
                  context_.node.report_unreachable(Clock::now(), node);
                }}) {}

Answer Switchboard::judge_outgoing(NodeId node, const Purpose& purpose) const {
  if (context_.node.is_evicted(node)) return Answer::gone;
  const auto* link = std::get_if<ProcessLink>(&purpose);
  if (link == nullptr) return Answer::accepted;
  return context_.node.is_dead(link->to) ? Answer::gone : handlers_.judge(link->from);
}

std::optional<Answer> Switchboard::judge_incoming(const Call& call) const {
  if (context_.node.is_evicted(call.from)) return std::nullopt;
  const auto* link = std::get_if<ProcessLink>(&call.purpose);
  if (link == nullptr) return Answer::accepted;
  if (link->from.node != call.from) return std::nullopt;
  return context_.node.is_dead(link->from) ? Answer::gone : handlers_.judge(link->to);
}

void Switchboard::hand_over(const Call& call, Descriptor socket) const {
  const bool dialled_here = call.from == context_.settings.self;
  const NodeId peer = dialled_here ? call.to : call.from;
  if (std::holds_alternative<Lifeline>(call.purpose))
    return handlers_.on_lifeline(peer, std::move(socket));
  if (dialled_here) context_.node.report_reachable(peer);
  if (const auto* link = std::get_if<ProcessLink>(&call.purpose)) {
    handlers_.on_link(*link, std::move(socket), dialled_here);
  } else {
    handlers_.on_keeper_link(peer, std::move(socket), dialled_here);
  }
}

}  // namespace tocsin::agent
