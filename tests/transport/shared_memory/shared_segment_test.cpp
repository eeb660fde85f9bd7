#include "transport/shared_memory/shared_segment.hpp"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstdio>

namespace tocsin::transport {
namespace {

constexpr std::size_t size = 1 << 16;

TEST(SharedSegment, AFileOfAnotherDeviceIsNeitherMappedNorUnlocked) {
  const auto segment = SharedSegment::make(size);
  SharedSegment::SegmentHandle handle = segment->segment_handle();
  ASSERT_NE(SharedSegment::join(handle, size), nullptr);

  std::FILE* const other = std::tmpfile();
  handle.descriptor = ::fileno(other);
  struct stat status {};
  ASSERT_EQ(::fstat(handle.descriptor, &status), 0);
  handle.inode = status.st_ino;
  struct flock lock {
    .l_type = F_WRLCK
  };
  ASSERT_EQ(::fcntl(handle.descriptor, F_SETLK, &lock), 0);

  EXPECT_EQ(SharedSegment::join(handle, size), nullptr);
  ASSERT_EQ(::fcntl(handle.descriptor, F_OFD_GETLK, &lock), 0);
  EXPECT_EQ(lock.l_type, F_WRLCK);
  std::fclose(other);
}

TEST(SharedSegment, ALimitOnFilesFailsItWithoutASignal) {
  rlimit before{};
  ASSERT_EQ(::getrlimit(RLIMIT_FSIZE, &before), 0);
  const rlimit low{size - 1, before.rlim_max};
  ASSERT_EQ(::setrlimit(RLIMIT_FSIZE, &low), 0);
  const auto segment = SharedSegment::make(size);
  ASSERT_EQ(::setrlimit(RLIMIT_FSIZE, &before), 0);
  EXPECT_EQ(segment, nullptr);
}

}  // namespace
}  // namespace tocsin::transport
