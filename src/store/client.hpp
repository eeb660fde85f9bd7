#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <vector>

#include "base/error.hpp"
#include "board/channel.hpp"
#include "store/requests.hpp"

namespace tocsin::store {

class ServerGone : public Error {
 public:
  ServerGone() : Error("this node's agent is gone") {}
};

// A process's connection to its node's checkpoint server. Calls may throw ServerGone.
class Client {
 public:
  // Is to return when the descriptor may be readable. It may throw, which abandons the call.
  using Waiter = std::function<void(int descriptor)>;

  // The other end of `socket` is for ServerInterface::adopt_process.
  explicit Client(Descriptor socket) : channel_(std::move(socket)) {}

  // Blocks, unless it is given a waiter.
  Reply call(Operation operation, const Waiter& wait = {});
  // Sends all requests at once, and returns the replies in the same order.
  std::vector<Reply> call_all(std::vector<Operation> operations, const Waiter& wait = {});
  // Waits until the socket has taken the request, but not for the response.
  void send(Operation operation);

 private:
  void enqueue(Operation operation);

  board::Channel channel_;
  std::uint64_t next_id_ = 0;
};

// Makes a path absolute, using this process's working directory. An empty name stays empty.
[[nodiscard]] std::string resolve_folder(const std::string& name);

// Whether the file that Fetch gave has the bytes that were published. Throws Error.
[[nodiscard]] bool is_intact(int file, std::uint64_t size, std::uint64_t checksum);

}  // namespace tocsin::store
