#include "store/client_socket.hpp"

namespace tocsin::store {

ClientSocket::ClientSocket(EventLoop& loop, Descriptor socket, Receiver receiver)
    : channel_(std::move(socket)),
      receiver_(std::move(receiver)),
      watch_(loop, channel_.descriptor(), EPOLLIN, [this](std::uint32_t) { on_ready(); }) {}

void ClientSocket::send(const Answer& answer, const PartPointer& part) {
  const int file = part ? part->file.get() : -1;
  channel_.send(wire::encode(answer), std::span(&file, part ? 1 : 0));
  watch_backlog();
}

void ClientSocket::on_ready() {
  channel_.flush();
  watch_backlog();
  while (auto parcel = channel_.receive()) {
    parcel->descriptors.resize(1);
    if (auto question = wire::decode<Question>(parcel->message)) {
      receiver_(std::move(*question), std::move(parcel->descriptors.front()));
    }
  }
}

void ClientSocket::watch_backlog() {
  watch_.set_events(channel_.has_backlog() ? EPOLLIN | EPOLLOUT : EPOLLIN);
}

}  // namespace tocsin::store
