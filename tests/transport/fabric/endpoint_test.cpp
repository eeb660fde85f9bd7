#include "transport/fabric/endpoint.hpp"

#include <gtest/gtest.h>
#include <rdma/fi_errno.h>

namespace tocsin::transport {
namespace {

enum class Rule : std::uint8_t { endpoint_first, regions_first, endpoint_never };

// An endpoint and a memory region that refuse to be closed against the rule.
struct StrictProvider {
  explicit StrictProvider(Rule closing) : rule(closing) {}

  static int close(fid* object) {
    auto& self = *static_cast<StrictProvider*>(object->context);
    if (object == &self.region.fid) {
      if (self.rule == Rule::endpoint_first && self.is_endpoint_open) return -FI_EBUSY;
      self.is_region_open = false;
      return 0;
    }
    if (self.rule == Rule::endpoint_never) return -FI_EBUSY;
    if (self.rule == Rule::regions_first && self.is_region_open) return -FI_EBUSY;
    self.is_endpoint_open = false;
    return 0;
  }

  bool close_both() {
    std::vector<FabricPointer<fid_mr>> regions;
    regions.emplace_back(&region);
    return close_endpoint(FabricPointer<fid_ep>(&endpoint), std::move(regions));
  }

  Rule rule;
  fi_ops operations{.close = close};
  fid_ep endpoint{.fid = {.context = this, .ops = &operations}};
  fid_mr region{.fid = {.context = this, .ops = &operations}};
  bool is_endpoint_open = true;
  bool is_region_open = true;
};

TEST(FabricEndpoint, ClosesInWhicheverOrderTheProviderDemands) {
  for (const Rule rule : {Rule::endpoint_first, Rule::regions_first}) {
    StrictProvider provider(rule);
    EXPECT_TRUE(provider.close_both());
    EXPECT_FALSE(provider.is_endpoint_open || provider.is_region_open);
  }
}

TEST(FabricEndpoint, TellsIfItsBuffersMustStay) {
  EXPECT_FALSE(StrictProvider(Rule::endpoint_never).close_both());
}

}  // namespace
}  // namespace tocsin::transport
