// The messages between checkpoint servers.
#pragma once

#include <concepts>
#include <cstdint>
#include <functional>
#include <optional>
#include <tuple>
#include <variant>
#include <vector>

#include "protocol/checkpoints/progress.hpp"
#include "store/column.hpp"
#include "store/requests.hpp"

namespace tocsin::store {

// Some bytes on one node, times a weight.
struct Term {
  enum class Kind : std::uint8_t { shard, column, parity };

  NodeId host{};
  NodeId seat{};  // The same node, unless the seat was read from disk.
  Kind kind = Kind::shard;
  std::uint32_t number = 0;  // Of the shard, or of the parity set.
  std::uint64_t offset = 0;
  std::uint8_t weight = 1;

  static auto fields(auto& self) {
    return std::tie(self.host, self.seat, self.kind, self.number, self.offset, self.weight);
  }
};

// A sum on its way from node to node. Each adds its term to the frame's payload and sends it on,
// and the last sends it to the requester.
struct Chain {
  NodeId requester{};
  std::uint64_t task = 0;
  std::uint64_t offset = 0;  // In the requester's buffer.
  std::uint32_t size = 0;
  DecisionId layout;  // For terms that are shards, only its version is set.
  bool is_encoding = false;
  std::vector<Term> terms;  // Those that remain, the next one last.

  static auto fields(auto& self) {
    return std::tie(self.requester, self.task, self.offset, self.size, self.layout,
                    self.is_encoding, self.terms);
  }
};

// To the requester of a chain: that seat's host lacks its term.
struct BrokenChain {
  std::uint64_t task = 0;
  NodeId seat{};
  static auto fields(auto& self) { return std::tie(self.task, self.seat); }
};

// Asks about a shard: in the manifests of that seat, or else among the shards that the node holds.
struct Describe {
  std::uint64_t task = 0;
  ShardKey key;
  DecisionId layout;
  NodeId seat{};
  static auto fields(auto& self) { return std::tie(self.task, self.key, self.layout, self.seat); }
};

struct Description {
  std::uint64_t task = 0;
  std::optional<ShardInfo> info;
  std::uint64_t column_offset = 0;
  std::uint64_t column_size = 0;
  static auto fields(auto& self) {
    return std::tie(self.task, self.info, self.column_offset, self.column_size);
  }
};

// The receiver has supplied wrong bytes of that version, and is to verify what it holds.
struct Recheck {
  Version version;
  static auto fields(auto& self) { return std::tie(self.version); }
};

struct ForwardedList {
  std::uint64_t id = 0;
  List list;
  static auto fields(auto& self) { return std::tie(self.id, self.list); }
};

using PeerMessage = std::variant<Chain, BrokenChain, Manifest, Describe, Description, Recheck,
                                 Report, Watermarks, ForwardedList, Response>;

// Only these travel on the workers' channels.
template <typename Message>
concept PartOfSum = std::same_as<Message, Chain> || std::same_as<Message, BrokenChain>;

// Sends to any node, this one included, and never calls back at once. What is for an evicted node
// is dropped.
using Sender = std::function<void(NodeId to, PeerMessage message, Bytes payload)>;

}  // namespace tocsin::store
