#pragma once

#include <cstdint>
#include <functional>
#include <list>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <span>

#include "base/checksum.hpp"
#include "transport/fabric/packet.hpp"

namespace tocsin::transport {

class ExposedBuffers;
class Fabric;

// The receiver's half of a link's gets by RDMA. packet.hpp has the protocol.
//
// A get is read in chunks, so that each is summed while the next travels, and so that a failed
// receive has little to wait for. It ends only when none of its reads is in flight.
class Gets {
 public:
  Gets(Inbox& inbox, Fabric& fabric, ExposedBuffers& exposed, std::uint64_t link,
       std::function<void()> report_corruption)
      : inbox_(inbox),
        fabric_(fabric),
        exposed_(exposed),
        link_(link),
        report_corruption_(std::move(report_corruption)) {}

  // Handles a packet with a BufferNotice. Returns false if it is malformed.
  [[nodiscard]] bool on_notice(const FabricPacket& packet);
  // These two are as `start_get` and `cancel_get` in Link.
  [[nodiscard]] bool start(std::uint32_t number, std::span<std::byte> to);
  void cancel(std::uint32_t number);

  // Posts reads to `peer`, sums what has arrived, and ends gets. Returns whether it made progress.
  bool advance(std::optional<Datagrams::Address> peer);
  // Only the first of those, so that it does not call the inbox.
  bool post_reads(Datagrams::Address peer);
  void on_read(Rdma::ReadId read_id, bool succeeded);
  // Every read has ended with the endpoint.
  void on_endpoint_closed();

  // Returns whether reads have been in flight, or refused, for a whole tick, and none has
  // completed.
  [[nodiscard]] bool on_tick();
  // Fails every get. If reads are in flight, that takes a shutdown of the endpoint.
  void give_up();
  [[nodiscard]] bool empty() const { return gets_.empty(); }
  // Whether the provider has refused a read, as it does while it is full or is connecting.
  [[nodiscard]] bool is_blocked() const { return was_refused_ && !gets_.empty(); }

 private:
  struct Offer {
    RemoteAddress source;
    std::uint64_t size = 0;
    std::optional<std::uint64_t> checksum;
  };
  struct Get {
    std::uint32_t number = 0;
    Offer offer;
    std::span<std::byte> to;
    std::shared_ptr<MemoryRegion> region;
    std::uint32_t chunks_posted = 0;
    std::uint32_t chunks_summed = 0;
    std::set<std::uint32_t> arrived;  // The chunks that are yet to be summed.
    int in_flight = 0;
    bool has_failed = false;
    bool has_asked = false;
    RunningChecksum checksum;

    // It is empty past the end.
    [[nodiscard]] std::span<std::byte> chunk(std::uint32_t index) const;
  };

  [[nodiscard]] std::list<Get>::iterator find(std::uint64_t number);
  // Sums what has arrived. Returns whether the get has succeeded, or nothing if it goes on.
  [[nodiscard]] std::optional<bool> outcome_of(Get& get);
  // Declines offers for a while, and longer each time. Their messages are copied instead.
  void back_off();

  Inbox& inbox_;
  Fabric& fabric_;
  ExposedBuffers& exposed_;  // It sends the notices of this end.
  std::uint64_t link_;
  std::function<void()> report_corruption_;
  std::map<std::uint64_t, Offer> offers_;  // By number. No receive has matched these yet.
  std::list<Get> gets_;
  int in_flight_ = 0;
  bool was_refused_ = false;
  bool is_waiting_since_tick_ = false;
  int ticks_to_decline_ = 0;
  int backoff_ticks_ = 0;
};

}  // namespace tocsin::transport
