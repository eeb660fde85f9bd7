// Blocking collectives on plain bytes, for the library's own use.
#pragma once

#include <cstddef>
#include <span>
#include <vector>

#include "messaging/groups/communicator.hpp"

namespace tocsin::messaging {

// A barrier among all members, including an intercommunicator's remote group.
[[nodiscard]] Status synchronize(Communicator& comm);
// The same, and `value` becomes the greatest of theirs.
[[nodiscard]] Status maximum_among_all(Communicator& comm, std::int64_t& value);

// These involve only the local group.
[[nodiscard]] Status broadcast_bytes(Communicator& comm, int root, std::span<std::byte> bytes);
[[nodiscard]] Status allgather_bytes(Communicator& comm, ByteView own, std::span<std::byte> all);
[[nodiscard]] Status allreduce_maximum(Communicator& comm, std::int64_t& value);
// The bitwise OR.
[[nodiscard]] Status allreduce_bits(Communicator& comm, std::int64_t& value);

// Broadcasts anything that `wire` can encode. On failure `value` is unchanged.
template <typename Value>
[[nodiscard]] Status broadcast_value(Communicator& comm, int root, Value& value) {
  Bytes bytes = wire::encode(value);
  std::size_t size = bytes.size();
  Status status = broadcast_bytes(comm, root, std::as_writable_bytes(std::span(&size, 1)));
  if (!status.ok()) return status;
  bytes.resize(size);
  status = broadcast_bytes(comm, root, bytes);
  if (status.ok()) value = wire::decode<Value>(bytes).value();
  return status;
}

template <typename Plain>
[[nodiscard]] Status allgather_values(Communicator& comm, const Plain& own,
                                      std::vector<Plain>& all) {
  all.resize(comm.size());
  return allgather_bytes(comm, std::as_bytes(std::span(&own, 1)),
                         std::as_writable_bytes(std::span(all)));
}

}  // namespace tocsin::messaging
