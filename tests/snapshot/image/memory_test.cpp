#include <dlfcn.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/syscall.h>

#include <cfenv>
#include <fstream>
#include <numeric>
#include <random>

#include "base/descriptor.hpp"
#include "base/mapping.hpp"
#include "base/shard_checksum.hpp"
#include "harness.hpp"
#include "snapshot/image/block_history.hpp"
#include "snapshot/image/description.hpp"
#include "snapshot/image/diversion.hpp"
#include "snapshot/image/memory_map.hpp"
#include "snapshot/image/park_stack.hpp"
#include "snapshot/image/shifted_pages.hpp"
#include "snapshot/image/unused_pages.hpp"

namespace tocsin::image {
namespace {

using Memory = ImageTest;
constexpr int read_write = PROT_READ | PROT_WRITE;

std::string line_of(const char* path, std::string_view start) {
  std::ifstream file(path);
  std::string line;
  while (std::getline(file, line) && !line.starts_with(start)) continue;
  return line;
}

std::uint64_t number_in(const char* path, std::string_view key) {
  return std::stoull(line_of(path, key).substr(key.size()));
}

// Of `count` pages that are `stride` apart, the most that share their sets in a cache of 16
// colours. Only root is told physical addresses, and others get 0.
int most_of_one_colour(const char* first, std::size_t count, std::size_t stride) {
  const Descriptor pagemap(::open("/proc/self/pagemap", O_RDONLY));
  std::array<int, 16> counts{};
  for (std::size_t index = 0; index < count; ++index) {
    std::uint64_t entry = 0;
    const auto offset = static_cast<off_t>(as_argument(first + index * stride) / page_size * 8);
    EXPECT_EQ(::pread(pagemap.get(), &entry, 8, offset), 8);
    const std::uint64_t frame = entry & ((1UL << 55) - 1);
    if (frame != 0) ++counts[frame % counts.size()];
  }
  return std::ranges::max(counts);
}

char* map(std::size_t size, int flags, int file = -1, int protection = read_write) {
  void* address =
      ::mmap(nullptr, size, protection, flags | (file < 0 ? MAP_ANONYMOUS : 0), file, 0);
  TOCSIN_ASSERT(address != MAP_FAILED);
  return static_cast<char*>(address);
}

char* map_file(const std::filesystem::path& path, std::size_t size, int flags) {
  std::ofstream(path) << std::string(size, 'f');
  return map(size, flags, Descriptor(::open(path.c_str(), O_RDWR)).get());
}

Region region_at(const void* address) {
  std::ifstream maps("/proc/self/maps");
  for (std::string line; std::getline(maps, line);) {
    const Region region = parse_maps_line(line).region;
    if (region.range.contains(reinterpret_cast<std::uint64_t>(address))) return region;
  }
  return {};
}

[[gnu::noinline]] int use_stack(int depth) {
  volatile char frame[4096] = {1};
  return depth == 0 ? 0 : use_stack(depth - 1) + frame[0];
}

TEST_F(Memory, TheHeapAndTheStackComeBackAndCanGrow) {
  std::vector<int> numbers(5'000'000);
  std::iota(numbers.begin(), numbers.end(), 0);
  std::fesetround(FE_UPWARD);
  for (int round = 0; round < 3; ++round) {
    crash_and_restore();
    EXPECT_EQ(std::accumulate(numbers.begin(), numbers.end(), 0L), 12'499'997'500'000);
    EXPECT_EQ(use_stack(200 * (round + 1)), 200 * (round + 1));
    auto* end = static_cast<char*>(::sbrk(1 << 20));
    end[(1 << 20) - 1] = 1;
    EXPECT_EQ(::sbrk(0), end + (1 << 20));
  }
  EXPECT_EQ(std::fegetround(), FE_UPWARD);
  std::fesetround(FE_TONEAREST);
}

TEST_F(Memory, UntouchedPagesAndUnchangedPagesOfFilesAreLeftOut) {
  ASSERT_EQ(checkpoint(), "");
  const std::uint64_t size_before = image_size();
  char* sparse = map(1 << 30, MAP_PRIVATE | MAP_NORESERVE);
  ::madvise(sparse, 1 << 30, MADV_NOHUGEPAGE);
  sparse[500 << 20] = 's';
  char* file = map_file(folder / "input", 40 << 20, MAP_PRIVATE);
  EXPECT_EQ(std::count(file, file + (40 << 20), 'f'), 40 << 20);
  file[5000] = 'w';

  ASSERT_EQ(checkpoint(), "");
  EXPECT_LT(image_size(), size_before + (20 << 20));
  crash_and_restore();
  EXPECT_EQ(sparse[500 << 20], 's');
  EXPECT_EQ(sparse[0], 0);
  EXPECT_EQ(std::string_view(file + 4999, 3), "fwf");
  EXPECT_EQ(file[30 << 20], 'f');
  ::munmap(file, 40 << 20);
}

TEST_F(Memory, ASaveReadsNoPageTablesOfWhatIsOnlyReserved) {
  if (may_have_swap()) GTEST_SKIP() << "with swap, only a newer kernel can skip them";
  constexpr std::size_t size = 1UL << 40;  // Its entries in pagemap have 2 GiB.
  char* reserved = map(size, MAP_PRIVATE | MAP_NORESERVE);
  std::vector<std::size_t> places{0, size - 1};
  for (std::size_t place = page_size; place < size; place *= 2)
    places.insert(places.end(), {place - 1, place + page_size, size - place - 1});
  for (const std::size_t place : places) reserved[place] = 'r';

  const std::uint64_t read_before = number_in("/proc/self/io", "rchar:");
  ASSERT_EQ(checkpoint(), "");
  EXPECT_LT(number_in("/proc/self/io", "rchar:") - read_before, 16 << 20);
  crash_and_restore();
  for (const std::size_t place : places) EXPECT_EQ(reserved[place], 'r') << place;
  ::munmap(reserved, size);
}

TEST_F(Memory, ASaveDropsFreedHugePagesAndLeavesTheOthersWhole) {
  constexpr std::size_t frame = 2 << 20;
  constexpr std::size_t size = 12 * frame;
  const auto huge_size = [] {
    return number_in("/proc/self/smaps_rollup", "AnonHugePages:") << 10;
  };
  char* area = map(size + frame, MAP_PRIVATE);
  char* heap = area + -reinterpret_cast<std::uintptr_t>(area) % frame;
  ::madvise(heap, size, MADV_HUGEPAGE);
  const std::uint64_t others = huge_size();
  std::fill_n(heap, size, 'h');
  if (huge_size() < others + size || may_have_swap() || ::madvise(nullptr, 0, 21) != 0)
    GTEST_SKIP() << "it takes huge pages, MADV_PAGEOUT and no swap";
  for (const std::size_t index : {3, 6}) ::madvise(heap + index * frame, frame, MADV_FREE);
  const Region before = region_at(heap);

  ASSERT_EQ(checkpoint(), "");
  EXPECT_GE(huge_size(), others + size - 2 * frame);
  EXPECT_EQ(region_at(heap).range, before.range);
  EXPECT_EQ(std::count(heap, heap + size, 'h'), size - 2 * frame);
  ::munmap(area, size + frame);
}

TEST_F(Memory, PagesKeepTheirContentsBehindTheirProtection) {
  char* pages = map(2 * page_size, MAP_PRIVATE);
  pages[0] = 'n';
  pages[page_size] = 'r';
  ::mprotect(pages, page_size, PROT_NONE);
  ::mprotect(pages + page_size, page_size, PROT_READ);
  crash_and_restore();
  EXPECT_EQ(region_at(pages).protection, PROT_NONE);
  EXPECT_EQ(region_at(pages + page_size).protection, PROT_READ);
  ::mprotect(pages, page_size, PROT_READ);
  EXPECT_EQ(pages[0], 'n');
  EXPECT_EQ(pages[page_size], 'r');
}

TEST_F(Memory, GuardPagesComeBack) {
  constexpr int guard_install = 102;
  for (const int sharing : {MAP_PRIVATE, MAP_SHARED}) {
    char* pages = map(3 * page_size, sharing);
    std::fill_n(pages, 3 * page_size, 'p');
    if (::madvise(pages + page_size, page_size, guard_install) < 0) continue;  // An older kernel.
    crash_and_restore();
    EXPECT_EQ(pages[page_size - 1], 'p');
    EXPECT_EQ(pages[2 * page_size], 'p');
    EXPECT_EQ(::access(pages + page_size, F_OK) < 0 ? errno : 0, EFAULT);
    ::munmap(pages, 3 * page_size);
  }
}

// An image compares only programs and libraries. The tracer compares mapped data, which
// test_protect_same_inputs.py tests.
void make_it_code(const std::string& path) {
  ASSERT_EQ(::pwrite(Descriptor(::open(path.c_str(), O_WRONLY)).get(), "\177ELF", 4, 0), 4);
}

TEST_F(Memory, ALargeMappedFileIsKnownByItsContents) {
  const std::string path = folder / "archive";
  char* file = map_file(path, 2 << 20, MAP_PRIVATE);
  make_it_code(path);
  for (const time_t time : {1'000'000, 2'000'000}) {
    ASSERT_EQ(checkpoint(), "");
    crash_and_restore([&] {
      ::utimensat(AT_FDCWD, path.c_str(), std::array<timespec, 2>{{{time}, {time}}}.data(), 0);
    });
  }
  EXPECT_EQ(file[1 << 20], 'f');

  ASSERT_EQ(checkpoint(), "");
  ASSERT_EQ(::pwrite(Descriptor(::open(path.c_str(), O_WRONLY)).get(), "g", 1, 1 << 20), 1);
  EXPECT_THROW(restore({image_file()}, 0, {}), HostMismatch);
  ::munmap(file, 2 << 20);
}

TEST_F(Memory, AHugeMappedFileIsKnownByItsContents) {
  constexpr off_t size = (1 << 30) + 1;
  const std::string path = folder / "table";
  char* file = map_file(path, page_size, MAP_PRIVATE);
  make_it_code(path);
  std::filesystem::resize_file(path, size);  // The rest is a hole.
  crash_and_restore([&] {
    ::utimensat(AT_FDCWD, path.c_str(), std::array<timespec, 2>{{{1'000'000}, {1'000'000}}}.data(),
                0);
  });
  EXPECT_EQ(file[4], 'f');

  ASSERT_EQ(::pwrite(Descriptor(::open(path.c_str(), O_WRONLY)).get(), "g", 1, size - 1), 1);
  EXPECT_THROW(restore({image_file()}, 0, {}), HostMismatch);
  ::munmap(file, page_size);
}

TEST_F(Memory, PagesStayLockedAndBoundToTheirNodes) {
  constexpr int bind = 2;        // MPOL_BIND.
  constexpr int of_address = 2;  // MPOL_F_ADDR.
  char* pages = map(2 * page_size, MAP_PRIVATE | MAP_ANONYMOUS);
  const std::uint64_t first_node = 1;
  const bool is_bound = ::syscall(SYS_mbind, pages, page_size, bind, &first_node, 64, 0) == 0;
  const bool is_locked = ::mlock(pages + page_size, page_size) == 0;

  crash_and_restore();
  int policy = 0;
  ::syscall(SYS_get_mempolicy, &policy, nullptr, 0, pages, of_address);
  EXPECT_EQ(policy, is_bound ? bind : 0);
  EXPECT_EQ(::madvise(pages, page_size, MADV_DONTNEED), 0);
  EXPECT_EQ(::madvise(pages + page_size, page_size, MADV_DONTNEED), is_locked ? -1 : 0);
  ::munmap(pages, 2 * page_size);
}

TEST_F(Memory, AMappingOutlivesItsFile) {
  char* file = map_file(folder / "gone", 2 * page_size, MAP_PRIVATE);
  std::filesystem::remove(folder / "gone");
  crash_and_restore();
  EXPECT_EQ(file[page_size], 'f');
}

TEST_F(Memory, AHiddenMappingOutlivesItsFileToo) {
  std::ofstream(folder / "gone") << std::string(2 * page_size, 'f');
  char* file = map(5 * page_size, MAP_PRIVATE,
                   Descriptor(::open((folder / "gone").c_str(), O_RDONLY)).get(), PROT_NONE);
  std::filesystem::remove(folder / "gone");
  crash_and_restore();
  ::mprotect(file, 2 * page_size, PROT_READ);
  EXPECT_EQ(file[2 * page_size - 1], 'f');
  ::munmap(file, 5 * page_size);
}

TEST_F(Memory, ASharedMappingStillWritesToItsFile) {
  char* file = map_file(folder / "output", page_size, MAP_SHARED);
  char* anonymous = map(page_size, MAP_SHARED);
  *anonymous = 'a';
  crash_and_restore();
  *file = *anonymous;
  EXPECT_EQ(std::ifstream(folder / "output").get(), 'a');
  ::munmap(file, page_size);
}

TEST_F(Memory, AMappingStillFollowsWritesToAnUnlinkedFile) {
  const auto path = folder / "scratch";
  const Descriptor writer(::open(path.c_str(), O_WRONLY | O_CREAT, 0600));
  const auto* view =
      static_cast<char*>(::mmap(nullptr, page_size, PROT_READ, MAP_SHARED,
                                Descriptor(::open(path.c_str(), O_RDONLY)).get(), 0));
  std::filesystem::remove(path);
  for (const char* letter : {"a", "b", "c"}) {
    crash_and_restore();
    ASSERT_EQ(::write(writer.get(), letter, 1), 1);
  }
  EXPECT_STREQ(view, "abc");
  ::munmap(const_cast<char*>(view), page_size);
}

TEST_F(Memory, TwoMappingsOfAClosedMemoryFileStillShareTheirPages) {
  Descriptor file(::memfd_create("ring", 0));
  ASSERT_EQ(::ftruncate(file.get(), 2 * page_size), 0);
  char* first = map(page_size, MAP_SHARED, file.get());
  char* beyond_end = map(3 * page_size, MAP_SHARED, file.get());
  file.reset();
  beyond_end[page_size] = 'x';
  for (char count = 1; count < 3; ++count) {
    crash_and_restore();
    ++*first;
    EXPECT_EQ(beyond_end[0], count);
    EXPECT_EQ(beyond_end[page_size], 'x');
  }
  ::munmap(first, page_size);
  ::munmap(beyond_end, 3 * page_size);
}

TEST_F(Memory, AnImageEndsInTheChecksumsOfItsBlocksUnits) {
  constexpr std::size_t size = 3 << 20;
  auto* words = reinterpret_cast<std::uint64_t*>(map(size, MAP_PRIVATE));
  std::mt19937_64 random(1);
  // The blocks pack to different sizes, and some not at all.
  for (std::size_t index = 0; index < size / 8; ++index)
    words[index] = random() >> index / 8192 % 5 * 7;
  ASSERT_EQ(checkpoint(), "");
  ::munmap(words, size);

  const Mapping image = Mapping::read_only(image_file(), image_size());
  ASSERT_EQ(image_size() % checksum_unit, 0);
  const auto& table =
      *reinterpret_cast<const UnitTable*>(&*(image.bytes().end() - sizeof(UnitTable)));
  ASSERT_GE(table.unit_count, size / 2 / checksum_unit);
  EXPECT_GE(table.first_unit + table.unit_count + 2, image_size() / checksum_unit);
  std::vector<std::uint64_t> sums;
  for (std::uint64_t unit = table.first_unit; sums.size() < table.unit_count; ++unit)
    sums.push_back(unit_checksum(image.bytes().subspan(unit * checksum_unit, checksum_unit)));
  EXPECT_EQ(table.compute_own_checksum(sums), table.own_checksum);
  EXPECT_EQ(std::memcmp(sums.data(), &table.first_unit - sums.size(), 8 * sums.size()), 0);
}

TEST_F(Memory, StagedRegionsKeepTheirHolesAndProtectionAndCanGrow) {
  constexpr std::size_t size = (5 << 20) + page_size;
  char* sparse = map(3 * size, MAP_PRIVATE);
  char* hidden = sparse + size;
  char* dense = hidden + size;
  ::madvise(sparse, size, MADV_NOHUGEPAGE);
  std::fill_n(sparse + size / 2, size / 8, 's');
  std::fill_n(hidden, size, 'h');
  std::fill_n(dense, size, 'd');
  ASSERT_EQ(::mprotect(hidden, size, PROT_NONE), 0);

  crash_and_restore_by_staging();
  unsigned char is_resident = 1;
  ASSERT_EQ(::mincore(sparse, page_size, &is_resident), 0);
  EXPECT_EQ(is_resident, 0);
  EXPECT_EQ(std::count(sparse, hidden, 's'), size / 8);
  EXPECT_EQ(region_at(hidden).protection, PROT_NONE);
  dense = static_cast<char*>(::mremap(dense, size, 2 * size, MREMAP_MAYMOVE));
  ASSERT_NE(dense, MAP_FAILED);
  EXPECT_EQ(std::count(dense, dense + 2 * size, 'd'), size);
  ASSERT_EQ(::mprotect(hidden, size, PROT_READ), 0);
  EXPECT_EQ(std::count(hidden, hidden + size, 'h'), size);
  ::munmap(sparse, 2 * size);
  ::munmap(dense, 2 * size);
}

// Arrays whose sizes are powers of two would collide in the caches on huge pages.
TEST_F(Memory, SmallPagesComeBackSmall) {
  if (line_of("/sys/kernel/mm/transparent_hugepage/enabled", "").starts_with("[always]"))
    GTEST_SKIP() << "this kernel gives huge pages unasked";
  constexpr std::size_t size = 16 << 20;
  char* field = map(size, MAP_PRIVATE);
  std::fill_n(field, size, 'f');
  const std::string before = line_of("/proc/self/smaps_rollup", "AnonHugePages:");
  crash_and_restore();
  EXPECT_EQ(line_of("/proc/self/smaps_rollup", "AnonHugePages:"), before);
  ::munmap(field, size);
}

TEST_F(Memory, DenseMemoryComesBackInShiftedHugePagesAsOneMapping) {
  if (!ShiftedPages::suits({})) GTEST_SKIP() << "this kernel gives huge pages unasked, or never";
  constexpr std::size_t size = 96 << 20;
  constexpr std::size_t hole = 20 << 20;
  char* fenced = map(size + 2 * page_size, MAP_PRIVATE, -1, PROT_NONE);
  char* field = fenced + page_size;
  ASSERT_EQ(::mprotect(field, size, read_write), 0);
  const std::span words(reinterpret_cast<std::uint64_t*>(field), size / 8);
  const auto expected = [](std::size_t index) {
    const std::size_t offset = 8 * index;
    return offset / page_size == hole / page_size || offset / (1 << 20) % 7 == 3 ? 0
                                                                                 : index * index;
  };
  for (std::size_t index = 0; index < words.size(); ++index) words[index] = expected(index);
  ::madvise(field + hole, page_size, MADV_DONTNEED);

  for (int round = 0; round < 3; ++round) {
    const std::uint64_t refusals = number_in("/proc/vmstat", "thp_fault_fallback ");
    round == 1 ? crash_and_restore() : crash_and_restore_by_staging();
    rusage usage{};
    system_call(SYS_getrusage, RUSAGE_SELF, &usage);
    const bool had_enough = number_in("/proc/vmstat", "thp_fault_fallback ") == refusals;
    EXPECT_TRUE(!had_enough || std::cmp_less(usage.ru_minflt, size / page_size / 2))
        << usage.ru_minflt;
    EXPECT_EQ(region_at(field).range, Range::of(field, size));
    EXPECT_LT(most_of_one_colour(field + (1 << 20), 23, 4 << 20), 12);
    unsigned char is_resident = 1;
    ASSERT_EQ(::mincore(field + hole, page_size, &is_resident), 0);
    EXPECT_EQ(is_resident, 0);
    for (std::size_t index = 0; index < words.size(); ++index) {
      if (8 * index / page_size == hole / page_size) continue;
      ASSERT_EQ(words[index], expected(index));
    }
  }
  ::munmap(fenced, size + 2 * page_size);
}

TEST_F(Memory, ASaveLeavesNothingInAHoleThatTheProgramMayMapAgain) {
  constexpr std::size_t size = 1 << 20;
  char* field = map(size, MAP_PRIVATE);
  std::fill_n(field, size, 'f');
  for (int round = 0; round < 3; ++round) {
    round < 2 ? void(checkpoint()) : crash_and_restore();
    const Range table = block_history().area();
    EXPECT_GT(table.size(), 0);
    EXPECT_TRUE((Range{Mailbox::address, Mailbox::address + (1UL << 36)}.contains(table)));
  }
  ParkStack* stack = ParkStack::take(::gettid());
  EXPECT_TRUE(
      (Range{Mailbox::address, Mailbox::address + (1UL << 36)}.contains(Range::of(stack, 1))));
  stack->put_back();
  ::munmap(field, size);
}

TEST_F(Memory, ExcludedRangesComeBackReservedOrWithTheirShare) {
  char* merged = map(3 * page_size, MAP_PRIVATE);
  std::fill_n(merged, 3 * page_size, 'm');
  const Descriptor file(::memfd_create("tocsin-ring", 0));
  ASSERT_EQ(::ftruncate(file.get(), 2 * page_size), 0);
  char* ring = map(2 * page_size, MAP_SHARED, file.get());
  std::fill_n(ring, 2 * page_size, 'r');

  const SharedRange shared{Range::of(ring, 2 * page_size), 5 * page_size, Range::of(ring, 1)};
  crash_and_restore({}, {.descriptors = std::array{file.get()},
                         .omitted = std::array{Range::of(merged + page_size, 1)},
                         .of_node = {&shared, 1}});
  EXPECT_EQ(merged[0], 'm');
  EXPECT_EQ(merged[2 * page_size], 'm');
  EXPECT_EQ(region_at(merged + page_size).protection, PROT_NONE);
  EXPECT_NE(region_at(merged + page_size).range.size(), 0);
  EXPECT_EQ(ring[0], 'r');
  EXPECT_EQ(ring[page_size], 0) << "another rank saves that page";
  EXPECT_NE(region_at(ring).flags & Region::shared, 0);
  EXPECT_EQ(region_at(ring).file_offset, 5 * page_size);
  EXPECT_EQ(std::filesystem::read_symlink(fmt::format("/proc/self/fd/{}", file.get())),
            "/dev/null");
  ::munmap(ring, 2 * page_size);
}

TEST_F(Memory, AShareOfWhichAPartIsGoneIsAnObstacle) {
  const Descriptor file(::memfd_create("tocsin-window", 0));
  ASSERT_EQ(::ftruncate(file.get(), 2 * page_size), 0);
  char* window = map(2 * page_size, MAP_SHARED, file.get());
  ::munmap(window + page_size, page_size);
  const Range range = Range::of(window, 2 * page_size);
  EXPECT_THAT(checkpoint({.descriptors = std::array{file.get()},
                          .of_node = std::array{SharedRange{range, 0, range}}}),
              testing::HasSubstr("has unmapped or replaced a part of an MPI window"));
  ::munmap(window, page_size);
}

TEST_F(Memory, LibrariesAreLoadedBeforeAndAfter) {
  void* before = ::dlopen("libresolv.so.2", RTLD_NOW);
  ASSERT_NE(before, nullptr);
  crash_and_restore();
  const auto get16 = reinterpret_cast<unsigned (*)(const char*)>(::dlsym(before, "ns_get16"));
  EXPECT_EQ(get16("\1\2"), 0x102);
  EXPECT_NE(::dlopen("libanl.so.1", RTLD_NOW), nullptr);
  EXPECT_THROW(throw Error("unwinding works too"), Error);
}

// Changes a byte of the saved vDSO that nothing reads, so that it seems to be another kernel's.
void disguise_vdso() {
  const Description image = Description::read(image_file(), 0);
  std::size_t run = 0;
  for (const Region& region : image.regions) {
    if (region.kind == Region::Kind::vdso) break;
    run += region.run_count;
  }
  const std::uint64_t offset = image.run_offsets[run];
  TOCSIN_ASSERT(::pwrite(image_file(), "x", 1, static_cast<off_t>(offset) + 15) == 1);
}

TEST_F(Memory, ClocksWorkUnderAnotherKernel) {
  using namespace std::chrono;
  for (const bool is_other_kernel : {true, false, true}) {
    const auto steady = steady_clock::now();
    const auto day = system_clock::now();
    // The only other thread is parked in a join, and holds no lock of the allocator.
    crash_and_restore(is_other_kernel ? disguise_vdso : std::function<void()>());
    EXPECT_GT(steady_clock::now(), steady);
    EXPECT_LT(abs(system_clock::from_time_t(std::time(nullptr)) - day), 1h);
    EXPECT_GE(::sched_getcpu(), 0);
  }
}

}  // namespace
}  // namespace tocsin::image
