#pragma once

#include <cstddef>
#include <string>

#include "transport/fabric/library.hpp"

namespace tocsin::transport {

// The best provider of reliable datagrams that FI_PROVIDER allows. It is bound to the interface
// with the numeric address `host` if possible. Throws Error.
[[nodiscard]] FabricPointer<fi_info> choose_provider(const std::string& host,
                                                     std::size_t rank_count);

// False for a provider that only emulates a fabric over the kernel's sockets, unless
// TOCSIN_EMULATED_FABRIC is set. Those trust their own headers, which no checksum of ours covers,
// so a corrupt or forged one crashes the process. Our own TCP takes the same route, and is faster.
[[nodiscard]] bool is_fit_for_use(const fi_info& provider);

// Whether an arriving message makes the provider's wait descriptor readable while nobody calls the
// provider. PSM3 offers a descriptor that does not, so only providers that were seen to are
// trusted.
[[nodiscard]] bool is_known_to_signal_arrivals(const fi_info& provider);

}  // namespace tocsin::transport
