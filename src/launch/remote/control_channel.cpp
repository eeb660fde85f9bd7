#include "launch/remote/control_channel.hpp"

namespace tocsin::launch {
namespace {

// If the launcher's machine loses power, TCP takes about 15 minutes to notice. Without this
// timeout, ranks that print would block for that long.
constexpr Duration silence_max = 10s;

}  // namespace

ControlChannel::ControlChannel(EventLoop& loop)
    : loop_(loop),
      silence_(loop, [] {}),
      reader_({.on_message = [this](HostIndex, ByteView message) { on_message(message); },
               .on_other_line = [](std::string_view) {}}),
      from_launcher_(loop, Descriptor(STDIN_FILENO),
                     std::bind_front(&LineFrameReader::feed, &reader_)),
      reports_(loop, Descriptor(STDOUT_FILENO)) {}

void ControlChannel::on_message(ByteView message) {
  silence_.start(silence_max);
  // A message that cannot be decoded comes from another version, and ends the start-up.
  LauncherMessage next = wire::decode<LauncherMessage>(message).value_or(Stop{});
  if (const auto* left = std::get_if<TimeLeft>(&next)) return allocation_end_->set(left->end());
  if (const auto* go = std::get_if<Go>(&next)) allocation_end_->set(go->time_left.end());
  answers_heartbeats_ |= std::holds_alternative<Stop>(next);
  if (!std::holds_alternative<LauncherHeartbeat>(next)) return queue_.push_back(std::move(next));
  if (answers_heartbeats_ && is_drained()) send(Present{});
}

std::optional<LauncherMessage> ControlChannel::next_message() {
  if (queue_.empty()) return std::nullopt;
  LauncherMessage next = std::move(queue_.front());
  queue_.pop_front();
  return next;
}

bool ControlChannel::await_release(Duration patience) {
  Timer waiting(loop_, [] {});
  for (waiting.start(patience); !has_ended() && (silence_.running() || waiting.running());
       run_once()) {
    while (const std::optional<LauncherMessage> next = next_message()) {
      if (std::holds_alternative<Released>(*next)) return true;
    }
  }
  return false;
}

void ControlChannel::flush() {
  while (!is_drained() && !is_launcher_gone()) run_once();
}

}  // namespace tocsin::launch
