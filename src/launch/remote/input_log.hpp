#pragma once

#include <cstdint>
#include <cstdio>
#include <memory>
#include <optional>

#include "launch/remote/messages.hpp"

namespace tocsin::launch {

// The standard input that the launcher has sent so far, for hosts that join later: rank 0 may move
// to any of them. It is kept in a temporary file. If that fails, those hosts are told that their
// input is cut short, so rank 0 never mistakes a part of it for the whole.
class InputLog {
 public:
  void append(const StdinData& data);
  // What to send to a host that has had `offset` bytes. Empty if there is no more yet.
  [[nodiscard]] std::optional<StdinData> read(std::uint64_t offset) const;

 private:
  std::unique_ptr<std::FILE, int (*)(std::FILE*)> file_{nullptr, std::fclose};
  std::uint64_t size_ = 0;
  std::optional<StdinData> end_;
};

}  // namespace tocsin::launch
