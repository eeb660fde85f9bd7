#include <gtest/gtest.h>
#include <sys/resource.h>

#include "snapshot/files/file_system.hpp"

namespace tocsin::snapshot::files {
namespace {

TEST(SyncPath, PassesOverAFileThatIsGone) { sync_path(testing::TempDir() + "/no/such/file"); }

TEST(SyncPath, FailsIfTheFileCannotBeOpened) {
#ifdef __SANITIZE_ADDRESS__
  GTEST_SKIP() << "the sanitizers need descriptors themselves";
#endif
  const std::string folder = testing::TempDir();
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  const rlimit none{0, limit.rlim_max};
  bool has_failed = false;
  ::setrlimit(RLIMIT_NOFILE, &none);
  try {
    sync_path(folder);
  } catch (...) {
    has_failed = true;
  }
  ::setrlimit(RLIMIT_NOFILE, &limit);
  EXPECT_TRUE(has_failed);
}

}  // namespace
}  // namespace tocsin::snapshot::files
