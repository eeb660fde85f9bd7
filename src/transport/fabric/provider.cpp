#include "transport/fabric/provider.hpp"

#include <dlfcn.h>
#include <fmt/format.h>
#include <sys/syscall.h>
#include <sys/utsname.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstdlib>
#include <cstring>
#include <initializer_list>
#include <sstream>
#include <string_view>
#include <utility>
#include <vector>

#include "base/error.hpp"
#include "transport/fabric/nearest_card.hpp"

namespace tocsin::transport {
namespace {

constexpr std::uint32_t interface_version = FI_VERSION(1, 9);
// RxM's own limit on an endpoint's sends and reads, by default.
constexpr std::size_t verbs_transmits_max = 2048;
constexpr std::uint64_t read_capabilities = FI_RMA | FI_READ | FI_REMOTE_READ;

// As libfabric reads a setting.
bool is_true(const char* text) {
  return std::ranges::any_of(std::array{"1", "true", "yes", "on"},
                             [&](const char* word) { return ::strcasecmp(text, word) == 0; });
}

bool may_choose_cxi() {
  const char* const wanted = std::getenv("FI_PROVIDER");
  if (wanted == nullptr || *wanted == '\0' || *wanted == '^')
    return ::access("/sys/class/cxi/cxi0", F_OK) == 0;
  return std::strstr(wanted, "cxi") != nullptr;
}

// FI_UNIVERSE_SIZE limits no provider's peers, but sizes queues, and libfabric reads it before a
// provider is chosen. On verbs, the card's completion queue gets one connection's send queue for
// each of that many peers, all of it pinned. AddressTable bounds what is outstanding, so a fixed
// size serves any number of peers. See journal/fabric-queue-size.md.
std::size_t universe_size_for(std::size_t rank_count) {
  // Any peer may add an event of 64 bytes to a queue whose overflow aborts the process.
  if (may_choose_cxi()) return rank_count;
  // Without a shared receive queue, each peer may also complete 128 receives, and we cannot bound
  // those. A Mellanox card allows one entry less than 16,384 such peers would take.
  const char* const shares_receives = std::getenv("FI_OFI_RXM_USE_SRX");
  if (shares_receives != nullptr && !is_true(shares_receives))
    return std::min<std::size_t>(rank_count, 16'383);
  const char* const setting = std::getenv("FI_OFI_RXM_MSG_TX_SIZE");
  const std::size_t depth = setting != nullptr ? std::strtoul(setting, nullptr, 0) : 0;
  // One part is for sends and reads, one for injects, and one is slack.
  return std::min(rank_count, 3 * verbs_transmits_max / (depth > 0 ? depth : 128) + 1);
}

// Providers are configured only through the environment. The user's own settings take precedence.
void set_provider_defaults(std::size_t rank_count) {
  constexpr std::array settings{
      // A range for a firewall to allow, below the ports that Linux assigns automatically.
      std::pair{"FI_TCP_PORT_LOW_RANGE", "24000"}, std::pair{"FI_TCP_PORT_HIGH_RANGE", "27999"},
      std::pair{"FI_NET_PORT_LOW_RANGE", "24000"}, std::pair{"FI_NET_PORT_HIGH_RANGE", "27999"},
      // Over TCP, RxM's layer of bounce buffers would take 85 MiB in each rank.
      std::pair{"FI_OFI_RXM_ENABLE_PASSTHRU", "1"},
      // Otherwise a connection outlives its address, even one that an error has broken for good.
      std::pair{"FI_AV_REMOVE_CLEANUP", "1"},
      // These caches would keep a region's key valid after it has been closed.
      std::pair{"FI_MR_CACHE_MONITOR", "disabled"}, std::pair{"FI_CXI_PROV_KEY_CACHE", "0"},
      // An optimized region's key is an index in a short table, so a stale key may fit a new
      // region.
      std::pair{"FI_CXI_OPTIMIZED_MRS", "0"},
      // The ranks of a host share a card's list entries. By default, running out aborts a rank.
      std::pair{"FI_CXI_RX_MATCH_MODE", "hybrid"}};
  for (const auto& [name, value] : settings) setenv(name, value, 0);
  setenv("FI_UNIVERSE_SIZE", std::to_string(universe_size_for(rank_count)).c_str(), 0);
  // When RxM closes a connection, it posts the buffers of unread messages to that connection again,
  // and crashes. A receive queue that all connections share outlives each of them. At its default
  // size that queue would take 68 MiB.
  if (std::getenv("FI_OFI_RXM_USE_SRX") == nullptr) {
    setenv("FI_OFI_RXM_USE_SRX", "1", 0);
    setenv("FI_OFI_RXM_MSG_RX_SIZE", "512", 0);
  }
  // Between nodes that share a host, PSM3 would use segments in /dev/shm, and leave them mapped
  // when its endpoint is closed. Without those, it reaches such nodes only if its card loops
  // packets back.
  if (std::getenv("PSM3_DEVICES") == nullptr) {
    setenv("PSM3_DEVICES", "self,nic", 0);
    setenv("PSM3_NIC_LOOPBACK", "1", 0);
  }
  // Before Linux 5.13, the EFA provider otherwise aborts a process that forks. But it refuses to be
  // safe for forks if the user has asked for huge pages.
  if (std::getenv("FI_EFA_USE_HUGE_PAGE") == nullptr &&
      std::getenv("RDMAV_HUGEPAGES_SAFE") == nullptr) {
    setenv("FI_EFA_FORK_SAFE", "1", 0);
  }
}

// We require few capabilities and accept every mode, to suit as many providers as possible. Even
// ordering is not required, since links number their packets.
FabricPointer<fi_info> make_hints() {
  FabricPointer<fi_info> hints(fabric_library().copy_info(nullptr));
  if (!hints) throw std::bad_alloc();
  hints->caps = FI_MSG | FI_REMOTE_COMM | read_capabilities;
  hints->mode = FI_CONTEXT | FI_CONTEXT2;
  hints->ep_attr->type = FI_EP_RDM;
  // This passes over `efa-direct`, whose messages end at about 8 KiB, for `efa`.
  hints->ep_attr->max_msg_size = common_datagram_max;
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

// `core_providers` are compared with the first part of a name such as "tcp;ofi_rxm".
bool is_one_of(const fi_info& provider, std::initializer_list<std::string_view> core_providers) {
  const std::string_view layers = provider.fabric_attr->prov_name;
  return std::ranges::count(core_providers, layers.substr(0, layers.find(';'))) > 0;
}

// PSM3 calls abort() if a peer does not answer its request for a connection, so one fault would
// cause others. It comes first among libfabric's offers, even on plain Ethernet. This takes it only
// if there is no other, as under FI_PROVIDER=psm3.
const fi_info& best_of(const fi_info& offers) {
  const fi_info* offer = &offers;
  while (offer != nullptr && is_one_of(*offer, {"psm3"})) offer = offer->next;
  return offer != nullptr ? *offer : offers;
}

bool is_set_to(const char* variable, std::string_view value) {
  const char* const text = std::getenv(variable);
  return text != nullptr && text == value;
}

// The versions of libcxi that lack this function never rely on the kernel.
bool cxi_relies_on_copy_on_fork() {
  void* const library = ::dlopen("libcxi.so.1", RTLD_LAZY | RTLD_NOLOAD);
  if (library == nullptr) return false;
  const auto ask = reinterpret_cast<bool (*)()>(::dlsym(library, "cxil_is_copy_on_fork"));
  const bool relies = ask != nullptr && ask();
  ::dlclose(library);
  return relies;
}

// Before Linux 5.13, libibverbs makes a fork safe by withholding registered pages from the child.
// A buffer shares its first and last page with other data, without which the child may crash.
bool withholds_pages_from_children(const fi_info& provider) {
  if (is_one_of(provider, {"cxi"}))
    return std::getenv("CXI_FORK_SAFE") != nullptr && !cxi_relies_on_copy_on_fork();
  const bool is_safe_for_forks =
      std::getenv("RDMAV_FORK_SAFE") != nullptr || std::getenv("IBV_FORK_SAFE") != nullptr ||
      (is_one_of(provider, {"efa"}) && std::getenv("FI_EFA_FORK_SAFE") != nullptr &&
       !is_set_to("FI_EFA_FORK_SAFE", "0"));
  utsname kernel{};
  ::uname(&kernel);
  return is_safe_for_forks && ::strverscmp(kernel.release, "5.13") < 0;
}

// If the program had loaded libfabric already, that may have read its settings before we made them.
bool may_cache_keys(const fi_info& provider) {
  if (is_one_of(provider, {"cxi"}) && !is_set_to("FI_CXI_PROV_KEY_CACHE", "0")) return true;
  return is_one_of(provider, {"cxi", "efa", "verbs"}) &&
         (!is_set_to("FI_MR_CACHE_MONITOR", "disabled") || fabric_library().was_loaded_by_program);
}

std::string_view obstacle_to_rdma(const fi_info& provider) {
  if ((provider.caps & read_capabilities) != read_capabilities) return "has no RDMA reads";
  // PSM3 is not listed: it has threads and a cache of registrations of its own.
  if (!is_one_of(provider, {"cxi", "efa", "net", "tcp", "verbs"}))
    return "cannot take a buffer back from a peer that is reading it";
  if (may_cache_keys(provider)) {
    return "may keep a buffer readable after it has been sent\n"
           "  Unset FI_MR_CACHE_MONITOR and FI_CXI_PROV_KEY_CACHE, and do not link the program "
           "with "
           "libfabric.";
  }
  if (withholds_pages_from_children(provider)) {
    return "would withhold their pages from a child process, on this kernel\n"
           "  If the program never forks, set FI_EFA_FORK_SAFE=0, and unset RDMAV_FORK_SAFE, "
           "IBV_FORK_SAFE and CXI_FORK_SAFE.";
  }
  return {};
}

Withdrawal withdrawal_of(const fi_info& provider) {
  // EFA is not listed, since it serves reads in software on the cards that have none.
  return is_one_of(provider, {"cxi", "verbs"}) ? Withdrawal::by_closing_region
                                               : Withdrawal::by_closing_endpoint;
}

std::vector<std::string> split_at_commas(const std::string& list) {
  std::vector<std::string> items;
  std::istringstream stream(list);
  for (std::string item; std::getline(stream, item, ',');) items.push_back(item);
  return items;
}

// Endpoints on Slingshot reach each other only within one virtual network. Left to itself, the
// provider takes that of the Slurm step. But each host has a step of its own, so this names the
// job's.
void authorize(fi_domain_attr& domain, const board::SlingshotAccess& slingshot) {
  const std::vector<std::string> vnis = split_at_commas(slingshot.vnis);
  const std::vector<std::string> devices = split_at_commas(slingshot.devices);
  const std::vector<std::string> services = split_at_commas(slingshot.service_ids);
  const std::size_t device = std::ranges::find(devices, domain.name) - devices.begin();
  if (vnis.size() < 2 || device >= std::min(devices.size(), services.size())) return;

  struct Key {  // The provider's `struct cxi_auth_key`.
    std::uint32_t service_id;
    std::uint16_t vni;
  };
  auto* const key = static_cast<Key*>(std::calloc(1, sizeof(Key)));  // libfabric frees it.
  if (key == nullptr) throw std::bad_alloc();
  key->service_id = std::strtoul(services[device].c_str(), nullptr, 10);
  key->vni = std::strtoul(vnis[1].c_str(), nullptr, 10);
  std::free(std::exchange(domain.auth_key, reinterpret_cast<std::uint8_t*>(key)));
  domain.auth_key_size = sizeof(Key);
}

}  // namespace

FabricPointer<fi_info> choose_provider(const std::string& host, std::size_t rank_count,
                                       std::size_t local_rank,
                                       const board::SlingshotAccess& slingshot) {
  set_provider_defaults(rank_count);
  const FabricPointer<fi_info> hints = make_hints();
  FabricPointer<fi_info> offers = offers_for(*hints, nullptr);
  if (!offers) {
    hints->caps &= ~read_capabilities;
    offers = offers_for(*hints, nullptr);
  }
  if (!offers) {
    const char* wanted = std::getenv("FI_PROVIDER");
    throw Error(fmt::format(
        "libfabric has no provider of reliable datagrams between machines{}\n"
        "  `fi_info -t FI_EP_RDM` lists those that work here. Name one in FI_PROVIDER, or use "
        "--transport tcp.",
        wanted != nullptr ? fmt::format(" that matches FI_PROVIDER={}", wanted) : ""));
  }
  const fi_info& best = best_of(*offers);
  FabricPointer<fi_info> on_agent_interface;
  if (has_internet_addresses(best)) {
    hints->fabric_attr->prov_name = strdup(best.fabric_attr->prov_name);
    on_agent_interface = offers_for(*hints, host.c_str());
  }
  unsigned numa_node = 0;
  ::syscall(SYS_getcpu, nullptr, &numa_node, nullptr);
  const auto cards = cards_like(on_agent_interface ? *on_agent_interface : best, offers.get());
  FabricPointer<fi_info> chosen(
      fabric_library().copy_info(&nearest_card(cards, numa_node, local_rank, "/sys")));
  if (!chosen) throw std::bad_alloc();
  if (is_one_of(*chosen, {"cxi"})) authorize(*chosen->domain_attr, slingshot);
  return chosen;
}

bool is_fit_for_use(const fi_info& provider) {
  // TOCSIN_EMULATED_FABRIC lets the fabric's code be tested without hardware, and gains a user
  // nothing: 8 B took 16 us against 7.6 over our own TCP. It is off since a corrupt header can
  // crash such a provider. Set it only in tests. See journal/libfabric.md.
  return !is_one_of(provider, {"net", "sockets", "tcp", "udp"}) ||
         std::getenv("TOCSIN_EMULATED_FABRIC") != nullptr;
}

ProviderTraits traits_of(const fi_info& provider) {
  return {.obstacle_to_rdma = obstacle_to_rdma(provider),
          .withdrawal = withdrawal_of(provider),
          .card_serves_reads = is_one_of(provider, {"cxi", "efa", "verbs"}),
          .datagram_max = is_one_of(provider, {"net", "tcp"}) ? datagram_max : common_datagram_max,
          .is_slowed_by_descriptor = is_one_of(provider, {"efa"}),
          .signals_arrivals = is_one_of(provider, {"net", "tcp", "verbs"}),
          .keeps_broken_connections = is_one_of(provider, {"verbs"}),
          .transmits_max = is_one_of(provider, {"verbs"}) ? verbs_transmits_max : SIZE_MAX};
}

}  // namespace tocsin::transport
