#include "recovery/checkpoint_client.hpp"

#include <poll.h>

#include "recovery/errors.hpp"

namespace tocsin::recovery {
namespace {

// A response from the server ends a pause at once. Messages and faults are noticed after it.
constexpr int pause_ms = 2;

Descriptor open_store(messaging::Engine& engine) {
  auto [own_end, server_end] = board::Channel::make_pair();
  engine.agent_client().send(board::OpenStore{}, std::array{server_end.get()});
  return std::move(own_end);
}

}  // namespace

CheckpointClient::CheckpointClient(messaging::Engine& engine, const std::string& folder)
    : engine_(engine), folder_(store::resolve_folder(folder)), client_(open_store(engine)) {
  if (!folder.empty()) client_.send(store::UseFolder{folder_, folder});
}

store::Reply CheckpointClient::call(store::Operation operation, const messaging::Context* watched) {
  return client_.call(std::move(operation),
                      std::bind_front(&CheckpointClient::pause, this, watched));
}

std::vector<store::Reply> CheckpointClient::call_all(std::vector<store::Operation> operations,
                                                     const messaging::Context& watched) {
  return client_.call_all(std::move(operations),
                          std::bind_front(&CheckpointClient::pause, this, &watched));
}

void CheckpointClient::pause(const messaging::Context* watched, int descriptor) {
  if (watched != nullptr && (watched->revoked() || !watched->failed().empty())) {
    client_.send(store::StopWaiting{});
    throw Interrupted{watched->revoked() ? messaging::Status::revocation()
                                         : messaging::Status::death_of(watched->failed()[0])};
  }
  pollfd readable{.fd = descriptor, .events = POLLIN};
  engine_.unlock();
  const bool answered = ::poll(&readable, 1, pause_ms) > 0;
  engine_.lock();
  if (!answered) engine_.progress();
}

}  // namespace tocsin::recovery
