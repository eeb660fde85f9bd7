#pragma once

#include <deque>
#include <optional>

#include "launch/remote/framing.hpp"
#include "launch/remote/pipes.hpp"

namespace tocsin::launch {

// A launch proxy's connection to the launcher, over the proxy's standard input and output.
class ControlChannel {
 public:
  explicit ControlChannel(EventLoop& loop);

  void run_once() { loop_.run_once(); }
  [[nodiscard]] std::optional<LauncherMessage> next_message();
  // Empty if the launcher disconnects, the time runs out, or another kind of message comes first.
  template <typename Wanted>
  [[nodiscard]] std::optional<Wanted> await(Duration timeout);

  [[nodiscard]] HostIndex host() const { return host_; }
  void set_host(HostIndex host) { host_ = host; }
  void answer_heartbeats() { answers_heartbeats_ = true; }
  void send(const ProxyMessage& report) { reports_.write(frame(host_, wire::encode(report))); }
  // Waits until everything has been written, or the launcher is gone.
  void flush();
  // After Ended, waits until the launcher acknowledges it or is gone. One that is only silent may
  // have been stopped, and is given `patience` more. True if it was acknowledged.
  [[nodiscard]] bool await_release(Duration patience);

  [[nodiscard]] bool is_drained() const { return reports_.is_drained(); }
  [[nodiscard]] std::size_t backlog_size() const { return reports_.backlog_size(); }
  [[nodiscard]] bool has_ended() const {
    return from_launcher_.has_ended() || reports_.is_closed();
  }
  // The launcher is gone, or has not been heard for so long that nothing should wait for it.
  [[nodiscard]] bool is_launcher_gone() const { return has_ended() || !silence_.running(); }
  // As the launcher has last given it.
  [[nodiscard]] std::shared_ptr<const agent::AllocationEnd> allocation_end() const {
    return allocation_end_;
  }

 private:
  void on_message(ByteView message);

  EventLoop& loop_;
  HostIndex host_ = 0;
  bool answers_heartbeats_ = false;
  Timer silence_;
  std::shared_ptr<agent::AllocationEnd> allocation_end_ = std::make_shared<agent::AllocationEnd>();
  std::deque<LauncherMessage> queue_;
  LineFrameReader reader_;
  PipeReader from_launcher_;
  PipeWriter reports_;
};

template <typename Wanted>
std::optional<Wanted> ControlChannel::await(Duration timeout) {
  Timer timer(loop_, [] {});
  for (timer.start(timeout); queue_.empty() && !has_ended() && timer.running();) run_once();
  std::optional<LauncherMessage> next = next_message();
  Wanted* wanted = next ? std::get_if<Wanted>(&*next) : nullptr;
  return wanted != nullptr ? std::optional(std::move(*wanted)) : std::nullopt;
}

}  // namespace tocsin::launch
