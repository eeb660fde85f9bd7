#include <fcntl.h>
#include <netinet/in.h>
#include <sys/inotify.h>
#include <sys/mman.h>
#include <sys/wait.h>

#include <fstream>

#include "base/descriptor.hpp"
#include "harness.hpp"
#include "snapshot/image/devices.hpp"
#include "snapshot/image/format.hpp"

namespace tocsin::image {
namespace {

using Refusals = ImageTest;
using testing::HasSubstr;
using testing::ThrowsMessage;

TEST_F(Refusals, AChildDelaysACheckpointUntilItHasBeenWaitedFor) {
  FILE* child = ::popen("exec cat", "w");
  EXPECT_THAT(checkpoint(), HasSubstr("has a child process"));
  ::pclose(child);
  EXPECT_EQ(checkpoint(), "");
}

TEST_F(Refusals, ASocketIsNamed) {
  const Descriptor socket(::socket(AF_INET, SOCK_STREAM, 0));
  EXPECT_THAT(checkpoint(),
              HasSubstr(fmt::format("socket of its own (descriptor {}", socket.get())));
  EXPECT_EQ(checkpoint({.descriptors = std::array{socket.get()}}), "");
}

TEST_F(Refusals, AKernelObjectIsNamed) {
  const Descriptor watcher(::inotify_init());
  if (!watcher) GTEST_SKIP() << "this user has no inotify instances left";
  EXPECT_THAT(checkpoint(), HasSubstr("inotify"));
}

// The orphan has every descriptor that stays open on exec. It ends when the folder is removed, or
// with the tracer.
void leave_orphan(const std::filesystem::path& folder) {
  const std::string script =
      fmt::format("while [ -d {} ]; do sleep 0.01; done >&- 2>&- &", folder.c_str());
  ASSERT_EQ(std::system(script.c_str()), 0);
}

TEST_F(Refusals, MemoryThatAnotherProcessHasIsNamed) {
  Descriptor file(::memfd_create("table", 0));
  ASSERT_EQ(::ftruncate(file.get(), page_size), 0);
  void* table = ::mmap(nullptr, page_size, PROT_WRITE, MAP_SHARED, file.get(), 0);
  leave_orphan(folder);
  file.reset();
  EXPECT_THAT(checkpoint(), HasSubstr("shares the memory of /memfd:table"));
  ::munmap(table, page_size);
}

TEST_F(Refusals, AMappedFileThatMayHaveAnotherNameIsNamed) {
  const auto path = folder / "scratch";
  void* view = ::mmap(nullptr, page_size, PROT_WRITE, MAP_SHARED,
                      Descriptor(::open(path.c_str(), O_RDWR | O_CREAT, 0600)).get(), 0);
  std::filesystem::remove(path);
  EXPECT_THAT(checkpoint(), HasSubstr("writable shared mapping of " + path.string()));
  ::munmap(view, page_size);
}

TEST_F(Refusals, AnUnlinkedFileThatAnotherProcessHasOpenIsNamed) {
  const auto path = folder / "scratch";
  const Descriptor file(::open(path.c_str(), O_RDWR | O_CREAT, 0600));
  std::filesystem::remove(path);
  leave_orphan(folder);
  EXPECT_THAT(checkpoint(), HasSubstr("scratch (deleted) with another process"));
}

TEST(Devices, GpusAndIoUringAreCalledByTheirNames) {
  EXPECT_THAT(device_obstacle("/dev/nvidiactl").text, HasSubstr("uses a GPU (/dev/nvidiactl)"));
  EXPECT_THAT(device_obstacle("anon_inode:[io_uring]").text, HasSubstr("uses io_uring"));
}

TEST(Host, AProcessorMayHaveMoreFeaturesButNotFewerOrOtherRegisters) {
  const Processor host = this_processor();
  Processor other = host;
  other.features &= ~std::uint64_t{1};
  EXPECT_EQ(mismatch(other, host), std::nullopt);
  EXPECT_EQ(mismatch(host, other), "lacks pni");
  other.register_sets ^= 1 << 9;
  EXPECT_THAT(mismatch(other, host).value_or(""), HasSubstr("registers"));
}

void restore_here() { restore({image_file()}, 0, {}); }

TEST_F(Refusals, AnImageFromAnotherProcessorIsRefused) {
  ASSERT_EQ(checkpoint(), "");
  const std::uint64_t all = UINT64_MAX;
  ASSERT_EQ(::pwrite(image_file(), &all, sizeof all, offsetof(Header, processor)), sizeof all);
  EXPECT_THAT(restore_here, ThrowsMessage<HostMismatch>(HasSubstr("the processor lacks")));
}

TEST_F(Refusals, AnImageWhoseMappedFileHasChangedIsRefused) {
  const auto path = folder / "library";
  std::ofstream(path) << "\177ELF old";
  void* mapped = ::mmap(nullptr, page_size, PROT_READ, MAP_PRIVATE,
                        Descriptor(::open(path.c_str(), O_RDONLY)).get(), 0);
  ASSERT_EQ(checkpoint(), "");
  std::ofstream(path) << "\177ELF new";
  EXPECT_THAT(restore_here,
              ThrowsMessage<HostMismatch>(HasSubstr(path.string() + ", which the saved process")));
  ::munmap(mapped, page_size);
}

TEST_F(Refusals, AnImageThatIsCutShortIsRefused) {
  ASSERT_EQ(checkpoint(), "");
  ASSERT_EQ(::ftruncate(image_file(), static_cast<off_t>(image_size()) / 2), 0);
  EXPECT_THAT(restore_here, ThrowsMessage<Error>(HasSubstr("cut short")));
}

}  // namespace
}  // namespace tocsin::image
