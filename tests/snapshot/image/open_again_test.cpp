#include "snapshot/image/open_again.hpp"

#include <fcntl.h>

#include <fstream>

#include "base/descriptor.hpp"
#include "base/error.hpp"
#include "harness.hpp"

namespace tocsin::image {
namespace {

constexpr uid_t other_user = 61002;

using OpenAgain = ImageTest;

TEST_F(OpenAgain, NothingIsWrittenThroughALinkInTheFilesPlace) {
  std::ofstream(folder / "private") << "precious";
  std::filesystem::create_symlink("private", folder / "out");
  EXPECT_THROW(std::ignore = open_again(folder / "out", O_WRONLY, ::geteuid()), Error);
  EXPECT_TRUE(Descriptor(open_again(folder / "out", O_RDONLY, ::geteuid())));
}

TEST_F(OpenAgain, OnlyThisUsersLinksLeadToItsFolder) {
  std::filesystem::create_directory(folder / "private");
  std::ofstream(folder / "private/out") << "precious";
  std::filesystem::create_symlink("private", folder / "shared");
  EXPECT_TRUE(Descriptor(open_again(folder / "shared/out", O_WRONLY, ::geteuid())));
  if (::lchown((folder / "shared").c_str(), other_user, -1) != 0) GTEST_SKIP() << "needs root";
  EXPECT_THROW(std::ignore = open_again(folder / "shared/out", O_RDONLY, ::geteuid()), Error);
}

TEST_F(OpenAgain, AFileWithANewOwnerIsNotWritten) {
  std::ofstream(folder / "out") << "theirs";
  if (::chown((folder / "out").c_str(), other_user, -1) != 0) GTEST_SKIP() << "needs root";
  EXPECT_THROW(std::ignore = open_again(folder / "out", O_WRONLY, ::geteuid()), Error);
  EXPECT_TRUE(Descriptor(open_again(folder / "out", O_WRONLY, other_user)));
}

}  // namespace
}  // namespace tocsin::image
