#pragma once

#include <rdma/fi_domain.h>
#include <rdma/fi_errno.h>

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <unordered_map>
#include <utility>
#include <vector>

#include "transport/fabric/datagrams.hpp"
#include "transport/fabric/library.hpp"

namespace tocsin::transport {

// The longest name of an endpoint.
inline constexpr std::size_t endpoint_name_max = 256;

// An endpoint's address vector. libfabric forbids removing an address that an operation still uses,
// so this counts each peer's operations, and puts the removal off until they have ended.
//
// The same counts keep a card's completion queue from overflowing, however many peers there are.
// An inject takes an entry in that queue too, though the provider reports nothing of it. A peer's
// operations complete in order, so an inject is counted until a later operation for its peer ends.
class AddressTable {
 public:
  using Address = Datagrams::Address;

  // At most `transmits_max` operations, and as many injects, are outstanding for all peers
  // together.
  AddressTable(FabricPointer<fid_av> vector, std::size_t transmits_max)
      : vector_(std::move(vector)), transmits_max_(transmits_max) {}

  [[nodiscard]] fid* handle() const { return &vector_->fid; }

  // These two are as in Datagrams.
  [[nodiscard]] std::optional<Address> resolve(ByteView name);
  void forget(Address peer);
  // Removes the peer and inserts it again, which makes the provider replace its connection.
  void reconnect(Address peer);

  struct Transmit {
    Address peer = 0;
    std::size_t injects_before = 0;  // These have completed once this operation has.
  };
  // Calls `operation` with the provider's address for the peer, and returns its result. If that is
  // 0, pass `posted` to `on_completed` when the operation has ended.
  ssize_t post(Address peer, Transmit& posted, auto operation) {
    if (operations_ == transmits_max_) return -FI_EAGAIN;
    Entry& entry = entries_.at(peer);
    if (const ssize_t error = call(entry, operation)) return error;
    ++entry.operations;
    ++operations_;
    posted = {peer, std::exchange(entry.last_injects, 0)};
    return 0;
  }
  void on_completed(const Transmit& posted);

  [[nodiscard]] bool may_inject() const { return injects_ < transmits_max_; }
  // The same as `post`, for an operation that has no completion. Requires `may_inject`.
  ssize_t inject(Address peer, auto operation) {
    Entry& entry = entries_.at(peer);
    if (const ssize_t error = call(entry, operation)) return error;
    ++entry.last_injects;
    ++injects_;
    return 0;
  }
  // The peers whose last operation was an inject, once half of the allowed injects are counted.
  // Posting anything to such a peer frees its share.
  [[nodiscard]] std::vector<Address> peers_to_flush() const;

  // Carries out the removals that are due. They close connections, which takes milliseconds, so
  // this is left to a tick and does not delay the report of a death.
  void remove_idle();

 private:
  struct Entry {
    Bytes name;
    fi_addr_t index = FI_ADDR_NOTAVAIL;
    int links = 0;  // Two if a new process has the name of a dead one whose link is still open.
    int operations = 0;
    std::size_t last_injects = 0;  // Those that no posted operation has followed.
    bool was_refused = false;      // The last operation.
  };

  // Returns whether the entry is in the provider's table now.
  bool insert(Entry& entry);
  ssize_t call(Entry& entry, auto operation) {
    if (!insert(entry)) return -FI_EADDRNOTAVAIL;
    const ssize_t result = operation(entry.index);
    entry.was_refused = result != 0;
    return result;
  }

  FabricPointer<fid_av> vector_;
  std::size_t transmits_max_;
  std::size_t operations_ = 0;
  std::size_t injects_ = 0;
  std::unordered_map<Address, Entry> entries_;
  std::map<Bytes, Address> by_name_;
  std::set<Address> to_remove_;
  Address next_address_ = 0;
};

}  // namespace tocsin::transport
