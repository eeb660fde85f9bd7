#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <unordered_map>
#include <utility>

#include "base/intrusive_list.hpp"
#include "base/time.hpp"
#include "transport/fabric/datagrams.hpp"
#include "transport/fabric/fabric_link.hpp"

namespace tocsin::transport {

// Shares one endpoint among the links of a process, and drops packets without a valid link token or
// checksum.
class Fabric final : private Datagrams::Handler {
 public:
  Fabric(std::unique_ptr<Datagrams> datagrams, bool has_checksums)
      : datagrams_(std::move(datagrams)), has_checksums_(has_checksums) {}

  [[nodiscard]] Datagrams& datagrams() { return *datagrams_; }

  // Call after polling the sockets. Returns whether anything happened.
  bool poll(Instant now);
  // Call a few times a second.
  void on_tick();
  // The same while the rank computes. It does not call the provider.
  void on_idle_tick();
  // While it is held, the links give the provider no data, and the provider is not polled. So it
  // stops sending what it has already taken, which for many links is more than a hold can drain.
  void hold(bool is_held) { is_held_ = is_held; }
  [[nodiscard]] bool is_held() const { return is_held_; }
  // Either way, since the last call.
  [[nodiscard]] std::uint64_t take_bytes_moved() { return std::exchange(bytes_moved_, 0); }
  // Returns how long the process may sleep on the descriptor of `datagrams`.
  [[nodiscard]] Duration prepare_to_sleep();

  // No image can hold a provider's connections or its device, so a checkpoint closes the endpoint.
  // Until `reopen`, links may be made and opened, and nothing else may be called.
  void close();
  void reopen(std::unique_ptr<Datagrams> datagrams) { datagrams_ = std::move(datagrams); }
  // For a restored process, whose old tokens are known to peers that have since been fenced.
  void renew_tokens();
  // As in LinkManager.
  bool resend();

  // For links.
  [[nodiscard]] LinkToken register_link(FabricLink& link);
  void unregister_link(LinkToken token) { links_.erase(token.link); }
  // Writes the receiver's token and the checksum into the packet, and sends it as `Datagrams` does.
  [[nodiscard]] bool send(Datagrams::Address peer, LinkToken token, std::span<std::byte> packet,
                          Datagrams::SendId send_id);
  // Each `poll` calls the link's `send_pending`, until the link unlinks itself.
  void mark_active(FabricLink& link);
  // Delivers all that has arrived, on every link.
  bool drain();

 private:
  struct Registration {
    FabricLink* link;
    std::uint64_t secret;
  };

  void on_datagram(ByteView datagram) override;
  void on_sent(Datagrams::SendId send_id, bool succeeded) override;

  std::unique_ptr<Datagrams> datagrams_;
  bool has_checksums_;
  std::unordered_map<std::uint64_t, Registration> links_;
  std::uint64_t links_made_ = 0;
  IntrusiveList<FabricLink> active_links_;
  bool is_held_ = false;
  std::uint64_t bytes_moved_ = 0;
};

}  // namespace tocsin::transport
