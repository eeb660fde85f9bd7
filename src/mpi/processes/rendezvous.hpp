#pragma once

#include "messaging/rendezvous/last_messages.hpp"
#include "messaging/rendezvous/name_service.hpp"
#include "messaging/rendezvous/ports.hpp"

namespace tocsin::mpi {

// How this process reaches those with which it shares no communicator.
struct Rendezvous {
  explicit Rendezvous(messaging::Engine& engine) : mailbox(engine) {}

  messaging::Mailbox mailbox;
  messaging::Ports ports{mailbox};
  messaging::NameService names{mailbox};
  messaging::LastMessages last_messages{mailbox};
};

// Made with the engine, and like it never destroyed.
inline constinit Rendezvous* rendezvous = nullptr;

}  // namespace tocsin::mpi
