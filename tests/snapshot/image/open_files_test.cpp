// What a program knows of its open files stays true, though an undo has made them anew.
#include <dirent.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <set>

#include "base/descriptor.hpp"
#include "harness.hpp"

namespace tocsin::image {
namespace {

using OpenFiles = ImageTest;
using Numbers = std::pair<dev_t, ino_t>;

Descriptor create(const std::filesystem::path& path) {
  return Descriptor(::open(path.c_str(), O_RDWR | O_CREAT, 0600));
}

Numbers numbers_of(const Descriptor& file) {
  struct stat status {};
  EXPECT_EQ(::fstat(file.get(), &status), 0);
  return {status.st_dev, status.st_ino};
}

Numbers numbers_of(const std::filesystem::path& path) {
  struct stat status {};
  struct statx extended {};
  EXPECT_EQ(::stat(path.c_str(), &status), 0);
  EXPECT_EQ(::statx(AT_FDCWD, path.c_str(), 0, STATX_INO, &extended), 0);
  EXPECT_EQ(extended.stx_ino, status.st_ino);
  return {status.st_dev, status.st_ino};
}

TEST_F(OpenFiles, AReplacedFileKeepsItsNumbersAndNoOtherGetsThem) {
  const std::filesystem::path data = folder / "data", copy = folder / "copy", old = folder / "old";
  const Descriptor file = create(data);
  const Numbers first = numbers_of(file);
  for (int round = 0; round < 3; ++round) {
    create(copy).reset();
    // The old inode stays, under another name, as if the file system had used its number again.
    crash_and_restore([&] {
      ::rename(data.c_str(), old.c_str());
      ::rename(copy.c_str(), data.c_str());
    });
    EXPECT_EQ(numbers_of(file), first);
    EXPECT_EQ(numbers_of(data), first);
    EXPECT_NE(numbers_of(old), first);
    EXPECT_EQ(checkpoint(), "");
  }
}

TEST_F(OpenFiles, AnUnlinkedFileKeepsItsNumbersAndItsMode) {
  const Descriptor file = create(folder / "scratch");
  const Numbers first = numbers_of(file);
  ASSERT_EQ(::fchmod(file.get(), 0444), 0);
  std::filesystem::remove(folder / "scratch");
  crash_and_restore();
  struct stat status {};
  ASSERT_EQ(::fstat(file.get(), &status), 0);
  EXPECT_EQ(numbers_of(file), first);
  EXPECT_EQ(status.st_mode & ALLPERMS, 0444);
}

TEST_F(OpenFiles, AListingGoesOnInAFolderWithAnotherOrder) {
  constexpr std::size_t count = 3000;  // Some times what the C library reads at once.
  const std::filesystem::path inputs = folder / "inputs", other = folder / "other";
  const std::filesystem::path aside = folder / "aside";
  for (const std::filesystem::path& each : {inputs, other}) std::filesystem::create_directory(each);
  for (std::size_t index = 0; index < count; ++index) {
    create(inputs / ("input-" + std::to_string(index))).reset();
  }
  DIR* stream = ::opendir(inputs.c_str());
  std::multiset<std::string> names;
  const auto read_until = [&](std::size_t total) {
    for (const dirent* entry = nullptr; names.size() < total && (entry = ::readdir(stream));) {
      names.insert(entry->d_name);
    }
  };
  read_until(100);
  EXPECT_EQ(checkpoint(), "");
  read_until(1200);
  // On any file system, no position in an empty folder is the old one.
  crash_and_restore([&] {
    ::rename(inputs.c_str(), aside.c_str());
    ::rename(other.c_str(), inputs.c_str());
  });
  read_until(2200);
  crash_and_restore();
  read_until(SIZE_MAX);
  EXPECT_EQ(names.size(), count + 2);
  EXPECT_EQ(std::set(names.begin(), names.end()).size(), count + 2);

  names.clear();
  ::rewinddir(stream);
  read_until(SIZE_MAX);
  EXPECT_THAT(names, testing::ElementsAre(".", ".."));
  ::closedir(stream);
}

TEST_F(OpenFiles, AListingGoesOnAfterASeekAndThroughADuplicate) {
  const std::filesystem::path inputs = folder / "inputs", other = folder / "other";
  const std::filesystem::path aside = folder / "aside";
  for (const std::filesystem::path& each : {inputs, other}) std::filesystem::create_directory(each);
  for (int index = 0; index < 20; ++index) create(inputs / std::to_string(index)).reset();
  Descriptor reader(::open(inputs.c_str(), O_RDONLY));
  alignas(dirent64) std::array<char, 24> buffer{};  // For one entry.
  const auto read_name = [&](const Descriptor& from, long call = SYS_getdents64) {
    const char* name = &buffer[offsetof(dirent64, d_name) - (call == SYS_getdents ? 1 : 0)];
    return std::string(::syscall(call, from.get(), buffer.data(), buffer.size()) > 0 ? name : "");
  };
  std::vector<std::string> names;
  std::vector<off_t> positions;
  for (int index = 0; index < 22; ++index) {
    positions.push_back(::lseek(reader.get(), 0, SEEK_CUR));
    names.push_back(read_name(reader));
  }
  ::lseek(reader.get(), positions[10], SEEK_SET);
  crash_and_restore([&] {
    ::rename(inputs.c_str(), aside.c_str());
    ::rename(other.c_str(), inputs.c_str());
  });
  reader = Descriptor(::dup(reader.get()));
  EXPECT_EQ(read_name(reader), names[10]);
  EXPECT_EQ(read_name(reader, SYS_getdents), names[11]);
  ::lseek(reader.get(), positions[5], SEEK_SET);
  for (int index = 5; index < 22; ++index) EXPECT_EQ(read_name(reader), names[index]);
  EXPECT_EQ(read_name(reader), "");
}

}  // namespace
}  // namespace tocsin::image
