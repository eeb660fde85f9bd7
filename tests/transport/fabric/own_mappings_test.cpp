#include "transport/fabric/own_mappings.hpp"

#include <gtest/gtest.h>

namespace tocsin::transport {
namespace {

TEST(OwnMappings, SharedMemoryWithANameIsNotTakenForPrivate) {
  EXPECT_TRUE(parse_mapping("1000-2000 rw-p 00000000 00:00 0").is_private_memory);
  EXPECT_TRUE(parse_mapping("1000-2000 rw-p 00000000 00:00 0  [anon:pool]").is_private_memory);
  EXPECT_FALSE(parse_mapping("1000-2000 rw-s 00000000 00:01 7  [anon_shmem:a]").is_private_memory);
  EXPECT_FALSE(parse_mapping("1000-2000 rw-p 00000000 08:01 7  /data/grid").is_private_memory);
}

}  // namespace
}  // namespace tocsin::transport
