#include "agent/network/connection_manager.hpp"

namespace tocsin::agent {

ConnectionManager::ConnectionManager(const AgentContext& context, Descriptor socket,
                                     Handlers handlers)
    : context_(context),
      handlers_(std::move(handlers)),
      handshake_(context.settings.key, context.settings.job, context.settings.self,
                 context.settings.nodes.size()),
      dialler_(context, address_of(socket.get()), handshake_,
               {.admit = std::bind_front(&ConnectionManager::admit_outgoing, this),
                .on_connected = std::bind_front(handlers_.on_connected, true)}),
      listener_(context.loop, std::move(socket), handshake_,
                {.admit = std::bind_front(&ConnectionManager::admit_incoming, this),
                 .on_accepted = std::bind_front(handlers_.on_connected, false),
                 .on_unknown_frame = handlers_.on_unknown_frame}) {}

ConnectReply ConnectionManager::admit_outgoing(NodeId node,
                                               const ConnectionPurpose& purpose) const {
  if (context_.node.is_evicted(node)) return ConnectReply::gone;
  const auto* link = std::get_if<ProcessLink>(&purpose);
  if (link == nullptr) return ConnectReply::accepted;
  return context_.node.is_dead(link->to) ? ConnectReply::gone
                                         : handlers_.admit(link->from, link->number);
}

std::optional<ConnectReply> ConnectionManager::admit_incoming(const ConnectRequest& request) const {
  if (context_.node.is_evicted(request.from)) return std::nullopt;
  const auto* link = std::get_if<ProcessLink>(&request.purpose);
  if (link == nullptr) return ConnectReply::accepted;
  if (link->from.node != request.from) return std::nullopt;
  return context_.node.is_dead(link->from) ? ConnectReply::gone
                                           : handlers_.admit(link->to, link->number);
}

}  // namespace tocsin::agent
