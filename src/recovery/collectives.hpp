// The few collectives that this layer needs. They throw Interrupted.
#pragma once

#include <cstdint>
#include <map>
#include <span>
#include <vector>

#include "base/error.hpp"
#include "base/wire.hpp"
#include "messaging/datatypes/reduction.hpp"
#include "messaging/groups/communicator.hpp"

namespace tocsin::recovery {

using messaging::Communicator;

// In place.
void allreduce(Communicator& comm, messaging::Operator op, std::span<std::uint64_t> values);

// `bytes` must have the same length at every rank.
void broadcast(Communicator& comm, std::span<std::byte> bytes, int root);

// Every rank's bytes, one after another.
[[nodiscard]] Bytes concatenate(Communicator& comm, ByteView mine);

// Sends each of some ranks its pieces, and receives from each of some ranks. Both ends of a pair
// must list pieces of the same sizes.
void transfer(Communicator& comm, const std::multimap<int, ByteView>& to,
              const std::multimap<int, std::span<std::byte>>& from);

// The same for ranks that do not know who sends to them, or how much.
[[nodiscard]] std::map<int, Bytes> exchange_bytes(Communicator& comm,
                                                  const std::map<int, Bytes>& to);

template <typename Item>
[[nodiscard]] std::map<int, Item> exchange_items(Communicator& comm,
                                                 const std::map<int, Item>& to) {
  std::map<int, Bytes> encoded;
  for (const auto& [rank, item] : to) encoded[rank] = wire::encode(item);
  std::map<int, Item> from;
  for (const auto& [rank, bytes] : exchange_bytes(comm, encoded))
    from[rank] = wire::decode<Item>(bytes).value();
  return from;
}

// Every rank's items, in rank order. A rank that has none adds nothing to the traffic.
template <typename Item>
[[nodiscard]] std::vector<Item> allgather_items(Communicator& comm, const std::vector<Item>& mine) {
  Bytes encoded;
  for (const Item& item : mine) wire::Writer(encoded).put(item);
  const Bytes all = concatenate(comm, encoded);
  std::vector<Item> items;
  for (wire::Reader reader(all); !reader.rest().empty();) {
    const bool decoded = reader.get(items.emplace_back());
    TOCSIN_ASSERT(decoded);
  }
  return items;
}

}  // namespace tocsin::recovery
