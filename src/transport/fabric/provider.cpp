#include "transport/fabric/provider.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cstdlib>
#include <cstring>
#include <utility>

#include "base/error.hpp"

namespace tocsin::transport {
namespace {

constexpr std::uint32_t interface_version = FI_VERSION(1, 9);

// Providers are configured only through the environment. The user's own settings take precedence.
void set_provider_defaults(std::size_t rank_count) {
  constexpr std::array settings{
      // A range for a firewall to allow, below the ports that Linux assigns automatically.
      std::pair{"FI_TCP_PORT_LOW_RANGE", "24000"}, std::pair{"FI_TCP_PORT_HIGH_RANGE", "27999"},
      std::pair{"FI_NET_PORT_LOW_RANGE", "24000"}, std::pair{"FI_NET_PORT_HIGH_RANGE", "27999"},
      // Over TCP, RxM's layer of bounce buffers would take 85 MiB in each rank.
      std::pair{"FI_OFI_RXM_ENABLE_PASSTHRU", "1"},
      // We register our own buffers once, so libfabric need not patch the program's allocator.
      std::pair{"FI_MR_CACHE_MONITOR", "disabled"}};
  for (const auto& [name, value] : settings) setenv(name, value, 0);
  // Completion queues are sized for 1,024 peers, and take 12 MiB once they have wrapped around.
  if (rank_count < 1024) setenv("FI_UNIVERSE_SIZE", std::to_string(rank_count).c_str(), 0);
}

// We require few capabilities and accept every mode, to suit as many providers as possible. Even
// ordering is not required, since links number their packets.
FabricPointer<fi_info> make_hints() {
  FabricPointer<fi_info> hints(fabric_library().copy_info(nullptr));
  if (!hints) throw std::bad_alloc();
  hints->caps = FI_MSG | FI_REMOTE_COMM;
  hints->mode = FI_CONTEXT | FI_CONTEXT2;
  hints->ep_attr->type = FI_EP_RDM;
  hints->domain_attr->threading = FI_THREAD_DOMAIN;
  hints->domain_attr->resource_mgmt = FI_RM_ENABLED;
  hints->domain_attr->mr_mode =
      FI_MR_LOCAL | FI_MR_ALLOCATED | FI_MR_PROV_KEY | FI_MR_VIRT_ADDR | FI_MR_ENDPOINT;
  return hints;
}

// The providers that match `hints`, or null.
FabricPointer<fi_info> offers_for(const fi_info& hints, const char* host) {
  fi_info* offers = nullptr;
  const int result = fabric_library().get_info(interface_version, host, nullptr,
                                               host != nullptr ? FI_SOURCE : 0, &hints, &offers);
  if (result != -FI_ENODATA) check_fabric(result, "list its providers");
  return FabricPointer<fi_info>(offers);
}

bool has_internet_addresses(const fi_info& offer) {
  return offer.addr_format == FI_SOCKADDR || offer.addr_format == FI_SOCKADDR_IN ||
         offer.addr_format == FI_SOCKADDR_IN6;
}

}  // namespace

FabricPointer<fi_info> choose_provider(const std::string& host, std::size_t rank_count) {
  set_provider_defaults(rank_count);
  const FabricPointer<fi_info> hints = make_hints();
  FabricPointer<fi_info> best = offers_for(*hints, nullptr);
  if (!best) {
    const char* wanted = std::getenv("FI_PROVIDER");
    throw Error(fmt::format(
        "libfabric has no provider of reliable datagrams between machines{}\n"
        "  `fi_info -t FI_EP_RDM` lists those that work here. Name one in FI_PROVIDER, or use "
        "--transport tcp.",
        wanted != nullptr ? fmt::format(" that matches FI_PROVIDER={}", wanted) : ""));
  }
  if (!has_internet_addresses(*best)) return best;

  hints->fabric_attr->prov_name = strdup(best->fabric_attr->prov_name);
  FabricPointer<fi_info> on_agent_interface = offers_for(*hints, host.c_str());
  return on_agent_interface ? std::move(on_agent_interface) : std::move(best);
}

bool is_fit_for_use(const fi_info& provider) {
  constexpr std::array<std::string_view, 4> emulations{"net", "sockets", "tcp", "udp"};
  const std::string_view layers = provider.fabric_attr->prov_name;  // Such as "tcp;ofi_rxm".
  // TOCSIN_EMULATED_FABRIC lets the fabric's code be tested without hardware, and gains a user
  // nothing: 8 B took 16 us against 7.6 over our own TCP. It is off since a corrupt header can
  // crash such a provider. Set it only in tests. See journal/libfabric.md.
  return std::ranges::count(emulations, layers.substr(0, layers.find(';'))) == 0 ||
         std::getenv("TOCSIN_EMULATED_FABRIC") != nullptr;
}

}  // namespace tocsin::transport
