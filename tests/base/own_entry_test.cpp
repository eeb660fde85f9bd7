#include "base/own_entry.hpp"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/stat.h>

#include <filesystem>
#include <fstream>

namespace tocsin {
namespace {

namespace fs = std::filesystem;

class OwnEntry : public testing::Test {
 protected:
  void SetUp() override {
    std::string name = fs::temp_directory_path() / "own-entry.XXXXXX";
    ASSERT_NE(::mkdtemp(name.data()), nullptr);
    path_ = name;
    folder_.reset(::open(name.c_str(), O_PATH | O_DIRECTORY));
  }
  void TearDown() override { fs::remove_all(path_); }

  [[nodiscard]] bool opens(const std::string& name, int flags) const {
    return static_cast<bool>(open_own_entry(folder_.get(), name, flags));
  }

  fs::path path_;
  Descriptor folder_;
};

TEST_F(OwnEntry, MakesAPrivateFile) {
  EXPECT_TRUE(opens("mark", O_WRONLY | O_CREAT));
  EXPECT_EQ(fs::status(path_ / "mark").permissions(),
            fs::perms::owner_read | fs::perms::owner_write);
}

TEST_F(OwnEntry, FollowsNoLink) {
  fs::create_symlink("target", path_ / "mark");
  EXPECT_FALSE(opens("mark", O_WRONLY | O_CREAT));
  EXPECT_FALSE(fs::exists(path_ / "target"));
}

TEST_F(OwnEntry, WaitsForNoFifo) {
  ASSERT_EQ(::mkfifo((path_ / "mark").c_str(), 0600), 0);
  EXPECT_FALSE(opens("mark", O_RDONLY));
  EXPECT_FALSE(opens("mark", O_WRONLY));
}

TEST_F(OwnEntry, RefusesAFolderToWhichOthersCanWrite) {
  ASSERT_EQ(::mkdir((path_ / "folder").c_str(), 0700), 0);
  EXPECT_TRUE(opens("folder", O_RDONLY | O_DIRECTORY));
  fs::permissions(path_ / "folder", fs::perms::group_write, fs::perm_options::add);
  EXPECT_FALSE(opens("folder", O_RDONLY | O_DIRECTORY));
}

TEST_F(OwnEntry, LeavesAnotherUsersFileAsItIs) {
  std::ofstream(path_ / "mark") << "theirs";
  if (::chown((path_ / "mark").c_str(), 65534, 65534) != 0) GTEST_SKIP() << "it takes root";
  EXPECT_FALSE(opens("mark", O_WRONLY | O_TRUNC));
  EXPECT_EQ(fs::file_size(path_ / "mark"), 6U);
}

}  // namespace
}  // namespace tocsin
