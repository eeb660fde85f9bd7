#include "store/client.hpp"

#include <poll.h>

#include <filesystem>

#include "base/error.hpp"

namespace tocsin::store {

Reply Client::call(Operation operation, const Waiter& wait) {
  return std::move(call_all({std::move(operation)}, wait).front());
}

std::vector<Reply> Client::call_all(std::vector<Operation> operations, const Waiter& wait) {
  const std::uint64_t first_id = next_id_;
  for (Operation& operation : operations) enqueue(std::move(operation));
  std::vector<Reply> replies(operations.size());
  for (std::size_t missing = replies.size(); missing > 0;) {
    auto received = channel_.receive();
    if (!received) {
      if (channel_.closed()) throw ServerGone();
      channel_.flush();
      if (wait) {
        wait(channel_.descriptor());
      } else {
        pollfd ready{.fd = channel_.descriptor(), .events = POLLIN};
        if (channel_.has_backlog()) ready.events |= POLLOUT;
        ::poll(&ready, 1, -1);
      }
      continue;
    }
    auto response = wire::decode<Response>(received->message);
    TOCSIN_ASSERT(response);
    if (response->request_id < first_id) continue;  // Nobody waits for it any more.
    received->descriptors.resize(1);
    Reply& reply = replies.at(response->request_id - first_id);
    reply = {std::move(*response), std::move(received->descriptors.front())};
    --missing;
  }
  return replies;
}

// Nothing else would pass on the rest of a long request until this process next calls.
void Client::send(Operation operation) {
  for (enqueue(std::move(operation)); channel_.has_backlog(); channel_.flush()) {
    pollfd ready{.fd = channel_.descriptor(), .events = POLLOUT};
    ::poll(&ready, 1, -1);
    if ((ready.revents & (POLLHUP | POLLERR)) != 0) throw ServerGone();
  }
}

void Client::enqueue(Operation operation) {
  channel_.send(wire::encode(Request{next_id_++, std::move(operation)}));
}

std::string resolve_folder(const std::string& name) {
  std::error_code error;
  const std::filesystem::path path = std::filesystem::absolute(name, error);
  if (error) return name;
  return path.has_filename() ? path : path.parent_path();
}

bool is_intact(int file, std::uint64_t size, std::uint64_t checksum) {
  const Mapping contents = Mapping::read_only(file, size);
  if (!contents && size > 0) throw_system_error("map a checkpoint");
  return has_shard_checksum(contents.bytes(), checksum);
}

}  // namespace tocsin::store
