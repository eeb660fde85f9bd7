#include "transport/fabric/address_table.hpp"

#include <array>

#include "base/copy_bytes.hpp"

namespace tocsin::transport {

std::optional<AddressTable::Address> AddressTable::resolve(ByteView name) {
  if (name.empty() || name.size() > endpoint_name_max) return std::nullopt;
  Entry added{.name = Bytes(name.begin(), name.end())};
  auto known = by_name_.find(added.name);
  if (known == by_name_.end()) {
    if (!insert(added)) return std::nullopt;
    known = by_name_.emplace(added.name, next_address_++).first;
    entries_.emplace(known->second, std::move(added));
  }
  ++entries_.at(known->second).links;
  to_remove_.erase(known->second);
  return known->second;
}

void AddressTable::forget(Address peer) {
  if (--entries_.at(peer).links == 0) to_remove_.insert(peer);
}

void AddressTable::reconnect(Address peer) { to_remove_.insert(peer); }

void AddressTable::on_completed(const Transmit& posted) {
  --entries_.at(posted.peer).operations;
  --operations_;
  injects_ -= posted.injects_before;
}

std::vector<AddressTable::Address> AddressTable::peers_to_flush() const {
  std::vector<Address> peers;
  if (injects_ < transmits_max_ / 2) return peers;
  for (const auto& [peer, entry] : entries_) {
    if (entry.last_injects > 0 && entry.links > 0) peers.push_back(peer);
  }
  return peers;
}

bool AddressTable::insert(Entry& entry) {
  if (entry.index != FI_ADDR_NOTAVAIL) return true;
  // The provider reads a name of its own length, even if the peer's provider sent a shorter one.
  std::array<std::byte, endpoint_name_max + 1> padded{};
  copy_bytes(entry.name, padded.data());
  return fi_av_insert(vector_.get(), padded.data(), 1, &entry.index, 0, nullptr) == 1;
}

void AddressTable::remove_idle() {
  std::erase_if(to_remove_, [this](Address peer) {
    Entry& entry = entries_.at(peer);
    if (entry.operations > 0) return false;
    // A refused operation may have begun a connection that never came up. libfabric 1.17 crashes
    // if it is told to close that, so such a peer stays in the provider's table.
    if (!entry.was_refused) {
      if (entry.index != FI_ADDR_NOTAVAIL) fi_av_remove(vector_.get(), &entry.index, 1, 0);
      entry.index = FI_ADDR_NOTAVAIL;
    }
    if (entry.links == 0) {
      injects_ -= entry.last_injects;
      by_name_.erase(entry.name);
      entries_.erase(peer);
    }
    return true;
  });
}

}  // namespace tocsin::transport
