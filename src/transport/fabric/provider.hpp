#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>

#include "board/slingshot_access.hpp"
#include "transport/fabric/datagrams.hpp"
#include "transport/fabric/library.hpp"

namespace tocsin::transport {

// The best provider of reliable datagrams that FI_PROVIDER allows, on the card that is nearest to
// this process. If possible, that is on the network of the numeric address `host`. Throws Error.
[[nodiscard]] FabricPointer<fi_info> choose_provider(const std::string& host,
                                                     std::size_t rank_count,
                                                     std::size_t local_rank = 0,
                                                     const board::SlingshotAccess& slingshot = {});

// False for a provider that only emulates a fabric over the kernel's sockets, unless
// TOCSIN_EMULATED_FABRIC is set. Those trust their own headers, which no checksum of ours covers,
// so a corrupt or forged one crashes the process. Our own TCP takes the same route, and is faster.
[[nodiscard]] bool is_fit_for_use(const fi_info& provider);

// What it takes to be sure that no peer's read of a buffer goes on.
enum class Withdrawal : std::uint8_t {
  by_closing_region,    // The card checks the key of every packet.
  by_closing_endpoint,  // A read that has begun runs to its end, or a cache keeps the key valid.
};

// What a provider's manual or source says, and `fi_info` does not.
struct ProviderTraits {
  // Why long messages have to be copied, to follow the provider's name. Empty if they need not be.
  std::string_view obstacle_to_rdma;
  Withdrawal withdrawal = Withdrawal::by_closing_endpoint;
  bool card_serves_reads = false;
  std::size_t datagram_max = common_datagram_max;
  // A queue with a wait descriptor takes a slower path for every completion, even while it is
  // polled.
  bool is_slowed_by_descriptor = false;
  // An arriving message makes the wait descriptor readable while nobody calls the provider. PSM3
  // offers a descriptor that does not, so only providers that were seen to are trusted.
  bool signals_arrivals = false;
  // After an error, every operation for that peer fails until its address has been removed.
  bool keeps_broken_connections = false;
  // How many sends and reads may be outstanding, and how many injects besides, on a provider that
  // does not itself keep its completion queue from overflowing.
  std::size_t transmits_max = SIZE_MAX;
};
[[nodiscard]] ProviderTraits traits_of(const fi_info& provider);

}  // namespace tocsin::transport
