#include "snapshot/files/tracee.hpp"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include "snapshot/files/file_system.hpp"

namespace tocsin::snapshot::files {
namespace {

Tracee calling_with(const char* path) {
  return {::getpid(), {reinterpret_cast<std::uint64_t>(path)}};
}

TEST(Tracee, ARelativePathStartsFromItsFolder) {
  EXPECT_EQ(calling_with("mesh.dat").path_as_given(AT_FDCWD, 0), resolve_path("mesh.dat"));
}

// A thread that is killed just after its string was read has no folder either.
TEST(Tracee, APathFromAFolderThatCannotBeFoundIsNoPath) {
  constexpr int closed = 987;
  EXPECT_EQ(calling_with("mesh.dat").path_as_given(closed, 0), "");
  EXPECT_EQ(calling_with("/mesh.dat").path_as_given(closed, 0), "/mesh.dat");
}

}  // namespace
}  // namespace tocsin::snapshot::files
