#include "agent/network/dialler.hpp"

#include <algorithm>

namespace tocsin::agent {
namespace {

constexpr std::size_t dials_per_node_max = 32;
// The callee may have handed its end over already, so an answer is worth waiting out a pause for.
constexpr Duration answer_timeout = 4s;
constexpr Duration backoff_first = 2ms;
constexpr Duration backoff_max = 250ms;
constexpr Duration examination_interval = 1s;

}  // namespace

Dialler::Dialler(EventLoop& loop, std::span<const NodeAddress> nodes, Handshake& handshake,
                 std::size_t dials_max, Handlers handlers)
    : loop_(loop),
      nodes_(nodes),
      handshake_(handshake),
      dials_max_(dials_max),
      handlers_(std::move(handlers)),
      examination_(loop, [this] { examine_destinations(); }) {}

Dialler::Dial::Dial(Dialler& owner, NodeId to, const Purpose& purpose)
    : call{.to = to, .purpose = purpose},
      backoff(backoff_first),
      retry(owner.loop_, [&owner, this] {
        if (owner.is_wanted(call.to, call.purpose)) {
          owner.connect(*this);
        } else {
          owner.finish(*this);
        }
      }) {}

void Dialler::dial(NodeId node, const Purpose& purpose) {
  destinations_[node].waiting.push_back(purpose);
  if (!examination_.running()) examination_.start(examination_interval);
  start_waiting();
}

void Dialler::forget(NodeId node) {
  const auto found = destinations_.find(node);
  if (found == destinations_.end()) return;
  active_count_ -= found->second.active.size();
  destinations_.erase(found);
  start_waiting();
}

bool Dialler::is_wanted(NodeId node, const Purpose& purpose) const {
  return handlers_.judge(node, purpose) != Answer::gone;
}

void Dialler::start_waiting() {
  for (auto& [node, destination] : destinations_) {
    auto& active = destination.active;
    // Every node may have one, so that dials to silent nodes cannot starve the others.
    while (!destination.waiting.empty() && active.size() < dials_per_node_max &&
           (active.empty() || active_count_ < dials_max_)) {
      const Purpose purpose = destination.waiting.front();
      destination.waiting.pop_front();
      if (!is_wanted(node, purpose)) continue;
      ++active_count_;
      connect(active.emplace_back(*this, node, purpose));
    }
  }
  std::erase_if(destinations_, [](const auto& entry) { return entry.second.active.empty(); });
}

void Dialler::connect(Dial& dial) {
  if (dial.socket) abandon(dial.socket.release());
  dial.connector.reset();
  if (handlers_.judge(dial.call.to, dial.call.purpose) == Answer::later) {
    destinations_.at(dial.call.to).answered_lately = true;  // The delay is none of its doing.
    retry_soon(dial);
    return;
  }
  dial.reader = {};
  dial.retry.start(answer_timeout);
  dial.connector.emplace(loop_, nodes_[index_of(dial.call.to)].address,
                         [this, &dial](Descriptor socket) { send_call(dial, std::move(socket)); });
}

void Dialler::send_call(Dial& dial, Descriptor socket) {
  dial.call = handshake_.next_call(dial.call.to, dial.call.purpose);
  if (!socket || !write_frame(socket.get(), handshake_.seal(dial.call))) {
    retry_soon(dial);
    return;
  }
  dial.retry.start(answer_timeout);
  dial.socket =
      Watch(loop_, std::move(socket), EPOLLIN, [this, &dial](std::uint32_t) { read_answer(dial); });
}

void Dialler::read_answer(Dial& dial) {
  const FrameReader::Progress progress = dial.reader.read(dial.socket.get());
  if (progress == FrameReader::Progress::incomplete) return;
  Descriptor socket = dial.socket.release();
  const std::optional<Answer> answer = progress == FrameReader::Progress::complete
                                           ? handshake_.open_answer(dial.call, dial.reader.frame())
                                           : std::nullopt;
  if (answer) destinations_.at(dial.call.to).answered_lately = true;
  if (!answer || *answer == Answer::later) {
    retry_soon(dial);
    return;
  }
  const Call call = dial.call;
  finish(dial);
  if (*answer == Answer::accepted && is_wanted(call.to, call.purpose)) {
    handlers_.on_connected(call, std::move(socket));
  }
}

void Dialler::retry_soon(Dial& dial) {
  dial.retry.start(dial.backoff);
  dial.backoff = std::min(dial.backoff * 2, backoff_max);
}

void Dialler::finish(Dial& dial) {
  destinations_.at(dial.call.to).active.remove_if([&](const Dial& one) { return &one == &dial; });
  --active_count_;
  start_waiting();
}

void Dialler::examine_destinations() {
  for (auto& [node, destination] : destinations_) {
    // A job can do without a lifeline, so no node is evicted for want of one.
    const bool matters = !destination.waiting.empty() ||
                         std::ranges::any_of(destination.active, [](const Dial& dial) {
                           return !std::holds_alternative<Lifeline>(dial.call.purpose);
                         });
    if (!std::exchange(destination.answered_lately, !matters) && matters)
      handlers_.on_unreachable(node);
  }
  if (!destinations_.empty()) examination_.start(examination_interval);
}

}  // namespace tocsin::agent
