// The library's exported functions, and each provider's modes and limits as its manual gives them.
#include <algorithm>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <filesystem>
#include <utility>

#include "base/unwatched.hpp"
#include "provider.hpp"

namespace checking {
namespace {

constexpr int verbs_modes = FI_MR_LOCAL | FI_MR_VIRT_ADDR | FI_MR_ALLOCATED | FI_MR_PROV_KEY;

// The transmit queues are shorter than the real ones, so that small jobs fill them.
constexpr std::array profiles{Profile{.name = "verbs",
                                      .layers = "verbs;ofi_rxm",
                                      .devices = {"mlx5_0", "mlx5_1"},
                                      .mode = 0,
                                      .mr_mode = verbs_modes,
                                      .inject_size = 16384,
                                      .transmit_depth = 128,
                                      .key_size = 4,
                                      .closing = Closing::stops_all_reads,
                                      .error_breaks_connection = true},
                              // It emulates reads in software on cards that have none.
                              Profile{.name = "efa",
                                      .layers = "efa",
                                      .devices = {"efa_0-rdm", "efa_1-rdm"},
                                      .mode = FI_CONTEXT2,
                                      .mr_mode = verbs_modes,
                                      .inject_size = 4096,
                                      .transmit_depth = 32,
                                      .key_size = 4,
                                      .closing = Closing::stops_new_reads},
                              Profile{.name = "cxi",
                                      .layers = "cxi",
                                      .devices = {"cxi0", "cxi1"},
                                      .mode = 0,
                                      .mr_mode = FI_MR_ENDPOINT | FI_MR_ALLOCATED | FI_MR_PROV_KEY,
                                      .inject_size = 192,
                                      .transmit_depth = 16,
                                      .key_size = 8,
                                      .closing = Closing::stops_all_reads,
                                      .has_network_ids = true},
                              Profile{.name = "psm3",
                                      .layers = "psm3",
                                      .devices = {"irdma0", "irdma1"},
                                      .mode = FI_CONTEXT,
                                      .mr_mode = 0,
                                      .inject_size = 64,
                                      .transmit_depth = 128,
                                      .key_size = 8,
                                      .closing = Closing::stops_nothing}};

constexpr std::size_t efa_direct_message_max = 8928;

bool is_set_to(const char* variable, std::string_view value) {
  const char* const text = std::getenv(variable);
  return text != nullptr && text == value;
}

char* copy_of(const char* text) { return text != nullptr ? strdup(text) : nullptr; }

fi_info* make_offer(const fi_info& hints, const char* device, std::size_t message_max) {
  fi_info* const offer = fi_dupinfo(nullptr);
  offer->caps = hints.caps;
  offer->mode = profile().mode;
  offer->tx_attr->inject_size = profile().inject_size;
  offer->tx_attr->size = profile().transmit_depth;
  offer->ep_attr->type = FI_EP_RDM;
  offer->ep_attr->max_msg_size = message_max;
  offer->domain_attr->name = strdup(device);
  offer->domain_attr->av_type = FI_AV_TABLE;
  offer->domain_attr->mr_mode = profile().mr_mode;
  offer->domain_attr->mr_key_size = profile().key_size;
  offer->fabric_attr->name =
      strdup(message_max == efa_direct_message_max ? "efa-direct" : profile().layers);
  offer->fabric_attr->prov_name = strdup(profile().layers);
  return offer;
}

// Slingshot's virtual network: from the authorization key, or else the first that Slurm names.
std::uint64_t network_id_of(const fi_domain_attr& domain) {
  if (!profile().has_network_ids) return 0;
  if (domain.auth_key == nullptr) return setting("SLINGSHOT_VNIS");
  struct {
    std::uint32_t service;
    std::uint16_t network;
  } key{};
  require(domain.auth_key_size == sizeof key, "an authorization key is a struct cxi_auth_key");
  std::memcpy(&key, domain.auth_key, sizeof key);
  require(key.service == setting("SLINGSHOT_SVC_IDS") + counts.device,
          "an authorization key names its own device's service");
  return key.network;
}

int close_domain(fid* handle) {
  require(as<Domain>(handle).children == 0, "a domain is closed after all that was made from it");
  delete &as<Domain>(handle);
  return 0;
}

int open_domain(fid_fabric* /*fabric*/, fi_info* offer, fid_domain** made, void* /*context*/) {
  static fi_ops calls{.close = close_domain};
  auto* const domain = new Domain{};
  domain->fid.ops = &calls;
  domain->ops = &domain_calls;
  domain->mr = &region_calls;
  counts.device = std::strcmp(offer->domain_attr->name, profile().devices[0]) == 0 ? 0 : 1;
  domain->network_id = network_id_of(*offer->domain_attr);
  counts.network = static_cast<long>(domain->network_id);
  domain->message_max = offer->ep_attr->max_msg_size;
  *made = domain;
  return 0;
}

}  // namespace

__attribute__((destructor)) void print_counts() {
  std::printf(
      "provider rank=%ld endpoints=%ld injects=%ld sends_in_a_row=%ld copied_bytes=%ld "
      "read_bytes=%ld "
      "refused_reads=%ld registrations=%ld readable=%ld addresses=%ld device=%ld network=%ld\n",
      setting("TOCSIN_RANK"), counts.endpoints, counts.injects, counts.sends_in_a_row,
      counts.copied_bytes, counts.read_bytes, counts.refused_reads, counts.registrations,
      counts.readable, counts.addresses, counts.device, counts.network);
  std::fflush(stdout);
}

const Profile& profile() {
  static const auto* const chosen = std::ranges::find_if(
      profiles, [](const Profile& each) { return is_set_to("CHECKED_PROVIDER", each.name); });
  require(chosen != profiles.end(), "CHECKED_PROVIDER is verbs, efa, cxi or psm3");
  return *chosen;
}

Closing effect_of_closing() {
  if (setting("CHECKED_KEYS_OUTLIVE") != 0) return Closing::stops_nothing;
  if (!is_set_to("FI_MR_CACHE_MONITOR", "disabled")) return Closing::stops_nothing;
  if (profile().name == "cxi" && !is_set_to("FI_CXI_PROV_KEY_CACHE", "0"))
    return Closing::stops_nothing;
  return profile().closing;
}

void require(bool holds, const char* rule) {
  if (holds) return;
  std::fprintf(stderr, "violation: %s\n", rule);
  std::abort();
}

long setting(const char* variable, long otherwise) {
  const char* const text = std::getenv(variable);
  return text != nullptr ? std::atol(text) : otherwise;
}

std::int64_t own_pid() { return tocsin::unwatched_pid(); }

}  // namespace checking

using namespace checking;

int fi_getinfo(std::uint32_t /*version*/, const char* /*node*/, const char* /*service*/,
               std::uint64_t /*flags*/, const fi_info* hints, fi_info** offers) {
  *offers = nullptr;
  if (hints->ep_attr->type != FI_EP_RDM || (profile().mode & ~hints->mode) != 0 ||
      (profile().mr_mode & ~hints->domain_attr->mr_mode) != 0) {
    return -FI_ENODATA;
  }
  std::vector message_limits{std::size_t{1} << 30};
  if (profile().name == "efa" && setting("CHECKED_RELEASE", 2) == 2)
    message_limits.insert(message_limits.begin(), efa_direct_message_max);
  for (const std::size_t message_max : message_limits) {
    if (hints->ep_attr->max_msg_size > message_max) continue;
    for (const char* device : profile().devices) {
      *offers = make_offer(*hints, device, message_max);
      offers = &(*offers)->next;
    }
  }
  return 0;
}

fi_info* fi_dupinfo(const fi_info* info) {
  auto* const copy = new fi_info(info != nullptr ? *info : fi_info{});
  const auto clone = []<typename Part>(Part*& part) {
    part = part != nullptr ? new Part(*part) : new Part{};
  };
  copy->next = nullptr;
  clone(copy->tx_attr);
  clone(copy->rx_attr);
  clone(copy->ep_attr);
  clone(copy->domain_attr);
  clone(copy->fabric_attr);
  require(copy->domain_attr->auth_key == nullptr, "this library cannot copy an authorization key");
  copy->domain_attr->name = copy_of(copy->domain_attr->name);
  copy->fabric_attr->name = copy_of(copy->fabric_attr->name);
  copy->fabric_attr->prov_name = copy_of(copy->fabric_attr->prov_name);
  return copy;
}

void fi_freeinfo(fi_info* info) {
  while (info != nullptr) {
    std::free(info->domain_attr->auth_key);
    std::free(info->domain_attr->name);
    std::free(info->fabric_attr->name);
    std::free(info->fabric_attr->prov_name);
    delete info->tx_attr;
    delete info->rx_attr;
    delete info->ep_attr;
    delete info->domain_attr;
    delete info->fabric_attr;
    delete std::exchange(info, info->next);
  }
}

int fi_fabric(fi_fabric_attr* /*wanted*/, fid_fabric** made, void* /*context*/) {
  static fi_ops calls{.close = [](fid*) { return 0; }};
  static fi_ops_fabric fabric_calls{.size = sizeof fabric_calls, .domain = open_domain};
  static fid_fabric fabric{.fid = {.ops = &calls}, .ops = &fabric_calls};
  *made = &fabric;
  return 0;
}

const char* fi_strerror(int error) { return std::strerror(error); }
