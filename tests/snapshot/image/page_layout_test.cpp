#include "snapshot/image/page_layout.hpp"

#include <gtest/gtest.h>

namespace tocsin::image {
namespace {

// The offset of an array of 64 MiB that lies above the heap, and the end of the image.
std::pair<std::uint64_t, std::uint64_t> places(std::uint64_t tables_size,
                                               std::uint64_t heap_pages) {
  const std::array<Range, 2> runs{
      {{page_size, (1 + heap_pages) * page_size}, {1 << 30, (1 << 30) + (64 << 20)}}};
  PageLayout layout(runs);
  const std::uint64_t start = layout.padded(tables_size);
  EXPECT_EQ(layout.take_offset(runs[0]), runs[1].size());
  return {start + layout.take_offset(runs[1]), layout.padded(start + layout.size())};
}

TEST(PageLayout, AnArrayAndTheEndStayInPlaceWhileTheHeapAndTheTablesGrowALittle) {
  EXPECT_EQ(places(20'000, 10), places(30'000, 20));
}

}  // namespace
}  // namespace tocsin::image
