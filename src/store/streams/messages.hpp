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
#include "store/parity/column.hpp"
#include "store/requests.hpp"
#include "store/streams/payload.hpp"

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
  std::optional<std::uint64_t> gap;  // The chain's offset, if that host may have other blocks.
  static auto fields(auto& self) { return std::tie(self.task, self.seat, self.gap); }
};

// From the holder of a set's Q to the holder of its P (see Gatherer). It is answered as if `chain`
// had passed through all its terms.
struct Gather {
  Chain chain;  // For one block of Q.
  std::uint32_t set = 0;
  DecisionId base;  // If set, the terms and the sum are differences from this layout's.
  static auto fields(auto& self) { return std::tie(self.chain, self.set, self.base); }
};

// Asks for a block of the receiver's column, or for its difference from the same block in `base`.
struct LaneRequest {
  std::uint64_t gather = 0;
  std::uint32_t index = 0;  // Among the terms of the Gather.
  DecisionId layout;
  DecisionId base;
  std::uint64_t offset = 0;
  std::uint32_t size = 0;
  static auto fields(auto& self) {
    return std::tie(self.gather, self.index, self.layout, self.base, self.offset, self.size);
  }
};

// The answer. Its payload is empty if the sender lacks the block.
struct LaneBlock {
  std::uint64_t gather = 0;
  std::uint32_t index = 0;
  DecisionId layout;
  static auto fields(auto& self) { return std::tie(self.gather, self.index, self.layout); }
};

// From the owner of a column to each holder of its parity: it can supply the column now.
struct ColumnReady {
  Manifest manifest;
  ColumnChanges changes;
  static auto fields(auto& self) { return std::tie(self.manifest, self.changes); }
};

// From one holder of a parity set to the other (see Encoder).
struct PartnerReady {
  DecisionId layout;
  std::uint32_t set = 0;
  static auto fields(auto& self) { return std::tie(self.layout, self.set); }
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

using PeerMessage =
    std::variant<Chain, BrokenChain, ColumnReady, Describe, Description, Recheck, Report,
                 Watermarks, ForwardedList, Response, Gather, LaneRequest, LaneBlock, PartnerReady>;

// Only these travel on the workers' channels.
template <typename Message>
concept PartOfSum = std::same_as<Message, Chain> || std::same_as<Message, BrokenChain> ||
                    std::same_as<Message, Gather> || std::same_as<Message, LaneRequest> ||
                    std::same_as<Message, LaneBlock>;

// Sends to any node, this one included, and never calls back at once. What is for an evicted node
// is dropped.
using Sender = std::function<void(NodeId to, PeerMessage message, Payload payload)>;

}  // namespace tocsin::store
