#include "recovery/keeper_client.hpp"

#include <poll.h>

#include "recovery/trouble.hpp"
#include "store/folder.hpp"

namespace tocsin::recovery {
namespace {

// The keeper's answer ends a pause at once. Other news waits for its end.
constexpr int pause_ms = 2;

void throw_if_broken(const messaging::Context& context) {
  if (context.revoked()) throw Interrupted{messaging::Status::revocation()};
  if (!context.failed().empty())
    throw Interrupted{messaging::Status::death_of(context.failed()[0])};
}

Descriptor open_store(messaging::Engine& engine) {
  auto [mine, keepers] = board::Channel::make_pair();
  engine.attachment().send(board::OpenStore{}, std::array{keepers.get()});
  return std::move(mine);
}

}  // namespace

KeeperClient::KeeperClient(messaging::Engine& engine, std::string folder)
    : engine_(engine),
      folder_(store::resolve_folder(folder)),
      folder_as_given_(std::move(folder)),
      channel_(open_store(engine)) {}

std::vector<KeeperClient::Reply> KeeperClient::ask(std::vector<Inquiry> inquiries,
                                                   const messaging::Context& watched) {
  for (Inquiry& inquiry : inquiries) send(std::move(inquiry), {});
  return collect(inquiries.size(), &watched);
}

store::Answer KeeperClient::ask_here(Subject subject, std::span<const int> descriptors) {
  send({engine_.self().node, std::move(subject)}, descriptors);
  return std::move(collect(1, nullptr).front().message);
}

void KeeperClient::send(Inquiry inquiry, std::span<const int> descriptors) {
  const store::Question question{next_ticket_++, inquiry.node, folder_, std::move(inquiry.subject),
                                 folder_as_given_};
  channel_.send(wire::encode(question), descriptors);
}

std::vector<KeeperClient::Reply> KeeperClient::collect(std::size_t count,
                                                       const messaging::Context* watched) {
  const std::uint64_t first_ticket = next_ticket_ - count;
  std::vector<Reply> replies(count);
  while (count > 0) {
    auto parcel = channel_.receive();
    if (!parcel) {
      if (channel_.closed()) throw Error("this node's agent is gone");
      if (watched != nullptr) throw_if_broken(*watched);
      pause();
      continue;
    }
    auto answer = wire::decode<store::Answer>(parcel->message);
    TOCSIN_ASSERT(answer);
    if (answer->ticket < first_ticket) continue;  // To a question that was given up.
    replies.at(answer->ticket - first_ticket) = {*answer, std::move(parcel->descriptors)};
    --count;
  }
  return replies;
}

void KeeperClient::pause() {
  channel_.flush();
  pollfd readable{.fd = channel_.descriptor(), .events = POLLIN};
  engine_.unlock();
  const bool answered = ::poll(&readable, 1, pause_ms) > 0;
  engine_.lock();
  if (!answered) engine_.progress();
}

}  // namespace tocsin::recovery
