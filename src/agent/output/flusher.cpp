#include "agent/output/flusher.hpp"

#include "agent/topics.hpp"

namespace tocsin::agent {
namespace {

struct Confirmation {
  BigEndian versions_left{};  // Comes first, so that the newest wins.
  NodeId node{};
  bool is_missing = false;

  static auto fields(auto& self) {
    return std::tie(self.versions_left, self.node, self.is_missing);
  }
};

}  // namespace

OutputFlusher::OutputFlusher(const AgentContext& context, FlushSocket socket)
    : context_(context), socket_(std::move(socket)) {
  if (!socket_) return;
  watch_ = {context.loop, socket_.descriptor(), EPOLLIN, [this](std::uint32_t) { read(); }};
}

void OutputFlusher::flush(FlushRequest request, Handler done) {
  if (!watch_) return done({});
  request.has_gap = !unconfirmed_.empty();
  waiting_.emplace_back(request, std::move(done));
  if (waiting_.size() == 1) socket_.send(request);
}

void OutputFlusher::read() {
  const std::optional<FlushReply> reply = socket_.receive<FlushReply>();
  if (!reply) return watch_.reset();  // The process is exiting.
  const bool counts = !reply->is_unconfirmed || !waiting_.front().first.is_tentative;
  if (counts && std::exchange(is_unconfirmed_, reply->is_unconfirmed) != reply->is_unconfirmed) {
    const NodeId self = context_.settings.self;
    context_.node.announce(
        {key_for(Topic::unconfirmed_output, {self}),
         wire::encode(Confirmation{big_endian(~++version_), self, is_unconfirmed_})});
  }
  const Handler done = std::move(waiting_.front().second);
  waiting_.pop_front();
  if (!waiting_.empty()) socket_.send(waiting_.front().first);
  done(*reply);
}

void OutputFlusher::on_announced(const protocol::Announcement& announcement) {
  const auto confirmation = wire::decode<Confirmation>(announcement.payload);
  if (!confirmation) return;
  const bool was_whole = unconfirmed_.empty();
  unconfirmed_.erase(confirmation->node);
  if (confirmation->is_missing) unconfirmed_.insert(confirmation->node);
  // Every host notes the gap, since the checkpoint may outlive the disk of the one that has it.
  // No checkpoint stands on this flush, so it opens no gap of this host's own.
  if (was_whole != unconfirmed_.empty())
    flush({.is_tentative = !has_own_gap()}, [](const FlushReply&) {});
}

}  // namespace tocsin::agent
