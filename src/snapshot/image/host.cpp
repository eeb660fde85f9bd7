#include "snapshot/image/host.hpp"

#include <cpuid.h>
#include <fmt/format.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <array>
#include <string_view>
#include <utility>
#include <vector>

#include "snapshot/image/proc.hpp"

namespace tocsin::image {
namespace {

enum Register : std::uint8_t { eax, ebx, ecx, edx };

struct Leaf {
  unsigned number;
  unsigned subleaf;
};
enum LeafIndex : std::uint8_t { basic, structured, structured_1, xsave_1, extended };
constexpr std::array<Leaf, 5> leaves = {{{1, 0}, {7, 0}, {7, 1}, {0xd, 1}, {0x8000'0001, 0}}};

struct Feature {
  std::string_view name;  // As in /proc/cpuinfo.
  LeafIndex leaf;
  Register word;
  unsigned bit;
};

// Only instructions that a program can use. The other bits of CPUID vary with microcode and
// hypervisors, and would make like hosts look different.
constexpr auto features = std::to_array<Feature>({
    {"pni", basic, ecx, 0},
    {"pclmulqdq", basic, ecx, 1},
    {"ssse3", basic, ecx, 9},
    {"fma", basic, ecx, 12},
    {"cx16", basic, ecx, 13},
    {"sse4_1", basic, ecx, 19},
    {"sse4_2", basic, ecx, 20},
    {"movbe", basic, ecx, 22},
    {"popcnt", basic, ecx, 23},
    {"aes", basic, ecx, 25},
    {"avx", basic, ecx, 28},
    {"f16c", basic, ecx, 29},
    {"rdrand", basic, ecx, 30},
    {"bmi1", structured, ebx, 3},
    {"avx2", structured, ebx, 5},
    {"bmi2", structured, ebx, 8},
    {"rtm", structured, ebx, 11},
    {"avx512f", structured, ebx, 16},
    {"avx512dq", structured, ebx, 17},
    {"rdseed", structured, ebx, 18},
    {"adx", structured, ebx, 19},
    {"avx512ifma", structured, ebx, 21},
    {"clflushopt", structured, ebx, 23},
    {"clwb", structured, ebx, 24},
    {"avx512pf", structured, ebx, 26},
    {"avx512er", structured, ebx, 27},
    {"avx512cd", structured, ebx, 28},
    {"sha_ni", structured, ebx, 29},
    {"avx512bw", structured, ebx, 30},
    {"avx512vl", structured, ebx, 31},
    {"avx512vbmi", structured, ecx, 1},
    {"waitpkg", structured, ecx, 5},
    {"avx512_vbmi2", structured, ecx, 6},
    {"gfni", structured, ecx, 8},
    {"vaes", structured, ecx, 9},
    {"vpclmulqdq", structured, ecx, 10},
    {"avx512_vnni", structured, ecx, 11},
    {"avx512_bitalg", structured, ecx, 12},
    {"avx512_vpopcntdq", structured, ecx, 14},
    {"rdpid", structured, ecx, 22},
    {"avx512_vp2intersect", structured, edx, 8},
    {"amx_bf16", structured, edx, 22},
    {"avx512_fp16", structured, edx, 23},
    {"amx_tile", structured, edx, 24},
    {"amx_int8", structured, edx, 25},
    {"avx_vnni", structured_1, eax, 4},
    {"avx512_bf16", structured_1, eax, 5},
    {"amx_fp16", structured_1, eax, 21},
    {"avx_ifma", structured_1, eax, 23},
    {"xsavec", xsave_1, eax, 1},
    {"abm", extended, ecx, 5},
    {"sse4a", extended, ecx, 6},
    {"xop", extended, ecx, 11},
    {"fma4", extended, ecx, 16},
    {"rdtscp", extended, edx, 27},
});
static_assert(features.size() <= 64);

// All zero if the processor has no such leaf.
std::array<unsigned, 4> cpuid(Leaf leaf) {
  std::array<unsigned, 4> words{};
  __get_cpuid_count(leaf.number, leaf.subleaf, &words[eax], &words[ebx], &words[ecx], &words[edx]);
  return words;
}

std::uint64_t read_xcr0() {
  std::uint32_t low = 0;
  std::uint32_t high = 0;
  asm("xgetbv" : "=a"(low), "=d"(high) : "c"(0));
  return std::uint64_t{high} << 32 | low;
}

}  // namespace

Processor this_processor() {
  std::array<std::array<unsigned, 4>, leaves.size()> words{};
  for (std::size_t index = 0; index < leaves.size(); ++index) words[index] = cpuid(leaves[index]);

  Processor processor;
  for (std::size_t index = 0; index < features.size(); ++index) {
    const Feature& feature = features[index];
    processor.features |= std::uint64_t{words[feature.leaf][feature.word] >> feature.bit & 1}
                          << index;
  }
  if ((words[basic][ecx] & bit_OSXSAVE) != 0) processor.register_sets = read_xcr0();
  // The first two sets, x87 and SSE, have fixed places.
  for (unsigned set = 2; set < 64; ++set) {
    if ((processor.register_sets >> set & 1) == 0) continue;
    processor.register_layout = processor.register_layout * 65'599 + cpuid({0xd, set})[ebx];
  }
  return processor;
}

std::optional<std::string> mismatch(const Processor& origin, const Processor& host) {
  std::vector<std::string_view> missing;
  for (std::size_t index = 0; index < features.size(); ++index) {
    if (((origin.features & ~host.features) >> index & 1) != 0) {
      missing.push_back(features[index].name);
    }
  }
  if (!missing.empty()) return fmt::format("lacks {}", fmt::join(missing, ", "));
  // More registers are as bad as fewer: the dynamic linker has sized its stack frames for them.
  if (origin.register_sets != host.register_sets ||
      origin.register_layout != host.register_layout) {
    return fmt::format("saves its registers in another format (XCR0 is {:#x}, and was {:#x})",
                       host.register_sets, origin.register_sets);
  }
  return std::nullopt;
}

std::optional<std::string> check_kernel() {
  unsigned size = 0;
  if (::prctl(PR_SET_MM, PR_SET_MM_MAP_SIZE, &size, 0, 0) < 0) {
    return "the kernel lacks CONFIG_CHECKPOINT_RESTORE\n  Use a distribution's kernel.";
  }
  for (const char* path : {"/proc/self/smaps", "/proc/self/pagemap", "/proc/self/timers"}) {
    if (::access(path, R_OK) == 0) continue;
    return fmt::format("{} cannot be read\n  Mount all of /proc in the container.", path);
  }
  LineReader lines("/proc/self/smaps");
  for (bool is_vdso = false; const auto line = lines.next();) {
    is_vdso |= line->ends_with("[vdso]");
    if (!line->starts_with("VmFlags:")) continue;
    if (std::exchange(is_vdso, false) && line->find(" sl") != std::string_view::npos) {
      return "the vDSO is sealed\n  Use a kernel without CONFIG_MSEAL_SYSTEM_MAPPINGS.";
    }
  }
  return std::nullopt;
}

}  // namespace tocsin::image
