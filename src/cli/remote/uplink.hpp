#pragma once

#include <deque>
#include <optional>

#include "cli/remote/framing.hpp"
#include "cli/remote/streams.hpp"

namespace tocsin::cli {

// A deputy's line to the launcher, which is its standard input and output.
class Uplink {
 public:
  explicit Uplink(EventLoop& loop);

  void turn() { loop_.run_once(); }
  [[nodiscard]] std::optional<Order> next_order();
  // Empty if the launcher goes, or the time runs out, or it orders something else first.
  template <typename Wanted>
  [[nodiscard]] std::optional<Wanted> await(Duration timeout);

  [[nodiscard]] HostIndex host() const { return host_; }
  void speak_for(HostIndex host) { host_ = host; }
  void send(const Report& report) { reports_.write(frame(host_, wire::encode(report))); }
  // Waits until all has been sent, if anybody is listening.
  void flush();
  // Waits until all has been read, if anybody is listening.
  void sign_off(const Ended& ended);

  [[nodiscard]] bool is_drained() const { return reports_.is_drained(); }
  [[nodiscard]] bool has_ended() const { return orders_.has_ended() || reports_.is_closed(); }
  // The launcher is gone, or has not been heard for so long that nothing should wait for it.
  [[nodiscard]] bool is_deserted() const { return has_ended() || !silence_.running(); }

 private:
  EventLoop& loop_;
  HostIndex host_ = 0;
  Timer silence_;
  std::deque<Order> queue_;
  FrameReader reader_;
  Inlet orders_;
  Outlet reports_;
};

template <typename Wanted>
std::optional<Wanted> Uplink::await(Duration timeout) {
  Timer patience(loop_, [] {});
  for (patience.start(timeout); queue_.empty() && !has_ended() && patience.running();) turn();
  std::optional<Order> order = next_order();
  Wanted* wanted = order ? std::get_if<Wanted>(&*order) : nullptr;
  return wanted != nullptr ? std::optional(std::move(*wanted)) : std::nullopt;
}

}  // namespace tocsin::cli
