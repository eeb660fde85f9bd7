#include "store/client_socket.hpp"

namespace tocsin::store {
namespace {

WaitRegistry::Registration register_wait(WaitRegistry& waits, const Request& request) {
  const auto& operation = request.operation;
  const auto* await = std::get_if<Await>(&operation);
  if (await != nullptr && await->level == StorageLevel::disk) {
    return waits.add_indirect(WaitKind::disk, "the nodes' disks, to confirm a checkpoint");
  }
  if (std::holds_alternative<LoadFromDisk>(operation)) {
    return waits.add_indirect(WaitKind::disk, "the nodes' disks, to restore a checkpoint");
  }
  return waits.add_indirect(WaitKind::link, "the links between nodes, to copy a checkpoint");
}

}  // namespace

ClientSocket::ClientSocket(EventLoop& loop, WaitRegistry& waits, Descriptor socket,
                           Receiver receiver)
    : waits_(waits),
      channel_(std::move(socket)),
      receiver_(std::move(receiver)),
      watch_(loop, channel_.descriptor(), EPOLLIN, [this](std::uint32_t) { on_ready(); }) {}

void ClientSocket::send(const Reply& reply) {
  unanswered_.erase(reply.response.request_id);
  if (unanswered_.empty()) wait_.reset();
  const int file = reply.file.get();
  channel_.send(wire::encode(reply.response), std::span(&file, reply.file ? 1 : 0));
  watch_backlog();
}

void ClientSocket::on_ready() {
  channel_.flush();
  watch_backlog();
  while (auto parcel = channel_.receive()) {
    if (auto request = wire::decode<Request>(parcel->message)) on_request(std::move(*request));
  }
}

void ClientSocket::on_request(Request request) {
  if (std::holds_alternative<StopWaiting>(request.operation)) {
    unanswered_.clear();
    wait_.reset();
  } else {
    unanswered_.insert(request.id);
    if (!wait_) wait_ = register_wait(waits_, request);
  }
  receiver_(std::move(request));
}

void ClientSocket::watch_backlog() {
  watch_.set_events(channel_.has_backlog() ? EPOLLIN | EPOLLOUT : EPOLLIN);
}

}  // namespace tocsin::store
