#pragma once

#include <rdma/fi_domain.h>
#include <rdma/fi_errno.h>

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <unordered_map>

#include "transport/fabric/datagrams.hpp"
#include "transport/fabric/library.hpp"

namespace tocsin::transport {

// The longest name of an endpoint.
inline constexpr std::size_t endpoint_name_max = 256;

// An endpoint's address vector. libfabric forbids removing an address that an operation still uses,
// so this counts each peer's operations, and puts the removal off until they have ended.
class AddressTable {
 public:
  using Address = Datagrams::Address;

  explicit AddressTable(FabricPointer<fid_av> vector) : vector_(std::move(vector)) {}

  [[nodiscard]] fid* handle() const { return &vector_->fid; }

  // These two are as in Datagrams.
  [[nodiscard]] std::optional<Address> resolve(ByteView name);
  void forget(Address peer);
  // Removes the peer and inserts it again, which makes the provider replace its connection.
  void reconnect(Address peer);

  // Calls `operation` with the provider's address for the peer, and returns its result. If that is
  // 0, call `on_completed` when the operation has ended.
  ssize_t post(Address peer, auto operation) {
    Entry& entry = entries_.at(peer);
    if (!insert(entry)) return -FI_EADDRNOTAVAIL;
    const ssize_t result = operation(entry.index);
    if (result == 0) ++entry.operations;
    entry.was_refused = result != 0;
    return result;
  }
  void on_completed(Address peer) { --entries_.at(peer).operations; }

  // Carries out the removals that are due. They close connections, which takes milliseconds, so
  // this is left to a tick and does not delay the report of a death.
  void remove_idle();

 private:
  struct Entry {
    Bytes name;
    fi_addr_t index = FI_ADDR_NOTAVAIL;
    int links = 0;  // Two if a new process has the name of a dead one whose link is still open.
    int operations = 0;
    bool was_refused = false;  // The last operation.
  };

  // Returns whether the entry is in the provider's table now.
  bool insert(Entry& entry);

  FabricPointer<fid_av> vector_;
  std::unordered_map<Address, Entry> entries_;
  std::map<Bytes, Address> by_name_;
  std::set<Address> to_remove_;
  Address next_address_ = 0;
};

}  // namespace tocsin::transport
