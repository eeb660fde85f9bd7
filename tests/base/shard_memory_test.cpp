#include "base/shard_memory.hpp"

#include <gtest/gtest.h>
#include <unistd.h>

#include <cstring>

#include "base/descriptor.hpp"
#include "base/mapping.hpp"

namespace tocsin {
namespace {

TEST(ShardMemory, ACopyAtAnyOffsetTouchesOnlyItsOwnBytesAndStopsAtTheFilesEnd) {
  constexpr std::size_t size = 2 * huge_page_size + 100;
  const Descriptor file(::memfd_create("shard", 0));
  allocate_huge_pages(file.get(), 0, size);
  ASSERT_EQ(::ftruncate(file.get(), size), 0);
  Bytes source(huge_page_size + 5);
  for (std::size_t index = 0; index < source.size(); ++index)
    source[index] = static_cast<std::byte>(index % 251);

  Bytes expected(size);
  for (const std::size_t offset : {std::size_t{7}, size - 300'001}) {
    const std::size_t fitting = std::min(source.size(), size - offset);
    EXPECT_EQ(MappedOutput(file.get()).write(offset, source), fitting);
    std::memcpy(&expected[offset], source.data(), fitting);
  }
  EXPECT_EQ(std::memcmp(Mapping::read_only(file.get(), size).bytes().data(), expected.data(), size),
            0);
}

}  // namespace
}  // namespace tocsin
