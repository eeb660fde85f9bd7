// A packed block is a byte for the stride, and then for each group:
//
//   32 bits            which of its differences are not zero
//   64 bits            which bit positions those use, unless there are none
//   `width` bits each  those differences, padded to a byte
//
// At least 8 bytes of padding follow, so that every field can be read as a whole word.
#include "base/packing.hpp"

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <cstring>

namespace tocsin {
namespace {

using Word = std::uint64_t;
using Words [[gnu::vector_size(32)]] = Word;
using Halves [[gnu::vector_size(32)]] = std::int32_t;
using UnsignedHalves [[gnu::vector_size(32)]] = std::uint32_t;

constexpr std::size_t group_words = 32;
constexpr std::size_t group_size = group_words * sizeof(Word);
constexpr std::size_t group_vectors = group_size / sizeof(Words);
constexpr std::uint32_t all_kept = UINT32_MAX;
// In words. They suit scalars, complex numbers, and vectors and tensors of floats and of doubles.
constexpr std::array<std::size_t, 6> strides{1, 2, 3, 4, 6, 9};
constexpr std::size_t stride_max = strides.back();
constexpr std::size_t sample_count = 4;
constexpr int bit_run_count_max = 8;

struct Group {
  Words vectors[group_vectors];

  // Unlike `{}`, this does not become a slow `rep stos`.
  [[nodiscard]] static Group of_zeros() {
    Group group;
#pragma GCC unroll 8
    for (Words& vector : group.vectors) vector = Words{};
    return group;
  }
  [[nodiscard]] Word* words() { return reinterpret_cast<Word*>(vectors); }
};

template <typename T>
T load(const std::byte* from) {
  T value;
  std::memcpy(&value, from, sizeof value);
  return value;
}

template <typename T>
void store(T value, std::byte*& to) {
  std::memcpy(to, &value, sizeof value);
  to += sizeof value;
}

struct Differences {
  Group group;
  Word used_bits = 0;
  std::uint32_t kept = all_kept;  // A bit for each that is not zero.

  // Each half of a word gets its sign in its lowest bit, since it may be a number of its own.
  Differences(const std::byte* words, std::size_t stride) {
    Words any{};
    Words zeros{};
#pragma GCC unroll 8
    for (std::size_t index = 0; index < group_vectors; ++index) {
      const std::byte* const next = words + index * sizeof(Words);
      UnsignedHalves now;
      UnsignedHalves before;
      std::memcpy(&now, next, sizeof now);
      std::memcpy(&before, next - stride * sizeof(Word), sizeof before);
      const UnsignedHalves difference = now - before;
      const auto folded = Words(difference << 1 ^ UnsignedHalves(Halves(difference) >> 31));
      group.vectors[index] = folded;
      any |= folded;
      zeros |= Words(folded == 0) & Words{1, 2, 4, 8} << 4 * index;
    }
    used_bits = any[0] | any[1] | any[2] | any[3];
    kept = ~(zeros[0] | zeros[1] | zeros[2] | zeros[3]);
  }
};

// A field may begin at any bit of a byte, and must end within the word that begins with that byte.
bool is_valid_width(int width) { return width <= 56 || width == 64; }

// Adds positions until the group is quick to pack.
Word widened(Word used_bits) {
  if (std::popcount(used_bits & ~(used_bits << 1)) > bit_run_count_max)
    used_bits |= (used_bits << 1) | (used_bits << 2) | (used_bits << 3);
  while (!is_valid_width(std::popcount(used_bits))) used_bits |= used_bits + 1;
  return used_bits;
}

// Calls `move(run, distance)` for each run of used positions, which is that far from its place in
// a field. pext and pdep would do that in one step, but take hundreds of cycles on Zen 2.
void for_each_bit_run(Word used_bits, const auto& move) {
  for (int width = 0; used_bits != 0;) {
    const Word run = used_bits & ~(used_bits + (used_bits & -used_bits));
    move(run, std::countr_zero(run) - width);
    width += std::popcount(run);
    used_bits ^= run;
  }
}

// Calls `visit(index)` for each difference that is kept.
void for_each_kept(std::uint32_t kept, const auto& visit) {
  if (kept == all_kept) {
#pragma GCC unroll 32
    for (std::size_t index = 0; index < group_words; ++index) visit(index);
  } else {
    for (; kept != 0; kept &= kept - 1) visit(std::countr_zero(kept));
  }
}

void pack_group(const Differences& differences, std::byte*& to) {
  store(differences.kept, to);
  if (differences.kept == 0) return;
  const Word used_bits = widened(differences.used_bits);
  store(used_bits, to);

  Group fields = Group::of_zeros();
  for_each_bit_run(used_bits, [&](Word run, int distance) {
#pragma GCC unroll 8
    for (std::size_t index = 0; index < group_vectors; ++index)
      fields.vectors[index] |= (differences.group.vectors[index] & run) >> distance;
  });
  const unsigned width = std::popcount(used_bits);
  if (width == 64)
    return for_each_kept(differences.kept, [&](int index) { store(fields.words()[index], to); });
  std::byte* next = to;
  Word pending = 0;
  unsigned pending_bits = 0;
  for_each_kept(differences.kept, [&](int index) {
    const Word word = pending | fields.words()[index] << pending_bits;
    std::memcpy(next, &word, sizeof word);
    const unsigned bits = pending_bits + width;
    next += bits / 8;
    pending_bits = bits % 8;
    pending = word >> (bits & 56);
  });
  to = next + (pending_bits > 0 ? 1 : 0);
}

// Returns 0 if no stride seems to gain a 32nd.
std::size_t choose_stride(ByteView block) {
  const std::size_t spacing = block.size() / sample_count;
  std::size_t best = 0;
  std::size_t least_bits = sample_count * group_size * 8 / 32 * 31;
  for (const std::size_t stride : strides) {
    std::size_t bits = 0;
    for (std::size_t offset = spacing / 2; offset < block.size(); offset += spacing) {
      const Differences sample(&block[offset], stride);
      bits += 32 + (sample.kept != 0 ? 64 : 0) +
              std::popcount(sample.kept) * std::popcount(sample.used_bits);
    }
    if (bits >= least_bits) continue;
    least_bits = bits;
    best = stride;
  }
  return best;
}

// Returns a size that is not less than the block's if it gives up.
std::size_t pack_block(ByteView block, std::byte* packed) {
  const std::size_t stride = choose_stride(block);
  if (stride == 0) return block.size();
  std::byte* to = packed;
  store(static_cast<std::uint8_t>(stride), to);
  // The words before the first count as zeros.
  std::array<std::byte, stride_max * sizeof(Word) + group_size> start{};
  std::byte* const first = start.end() - group_size;
  std::memcpy(first, block.data(), group_size);
  for (std::size_t offset = 0; offset < block.size(); offset += group_size) {
    pack_group(Differences(offset == 0 ? first : &block[offset], stride), to);
    if (to >= packed + block.size()) return block.size();
  }
  const std::size_t size = (to - packed + sizeof(Word) + packing_unit - 1) & -packing_unit;
  std::fill(to, packed + size, std::byte{});
  return size;
}

// Returns false if the group is malformed, or does not end by `end`.
bool unpack_group(const std::byte*& from, const std::byte* end, Group& differences) {
  differences = Group::of_zeros();
  if (end - from < 4) return false;
  const auto kept = load<std::uint32_t>(from);
  from += sizeof kept;
  if (kept == 0) return true;
  const auto used_bits = load<Word>(from);
  from += sizeof used_bits;
  const unsigned width = std::popcount(used_bits);
  const unsigned size = (std::popcount(kept) * width + 7) / 8;
  if (!is_valid_width(static_cast<int>(width)) || end - from < size) return false;

  Group fields = Group::of_zeros();
  unsigned bit = 0;
  for_each_kept(kept, [&](int index) {
    fields.words()[index] = load<Word>(from + bit / 8) >> bit % 8;
    bit += width;
  });
  from += size;
  for_each_bit_run(used_bits, [&](Word run, int distance) {
#pragma GCC unroll 8
    for (std::size_t index = 0; index < group_vectors; ++index)
      differences.vectors[index] |= fields.vectors[index] << distance & run;
  });
#pragma GCC unroll 8
  for (Words& vector : differences.vectors) {
    const auto folded = UnsignedHalves(vector);
    vector = Words(folded >> 1 ^ -(folded & 1));
  }
  return true;
}

template <std::size_t stride>
bool unpack_groups(ByteView groups, std::span<std::byte> block) {
  using Pair [[gnu::vector_size(8)]] = std::uint32_t;
  std::array<Pair, stride> before{};
  const std::byte* from = groups.data();
  for (std::byte* to = block.data(); to < block.data() + block.size();) {
    Group differences;
    if (!unpack_group(from, groups.data() + groups.size(), differences)) return false;
    std::array<Pair, stride + group_words> words;
    std::ranges::copy(before, words.begin());
#pragma GCC unroll 32
    for (std::size_t index = 0; index < group_words; ++index) {
      words[index + stride] = words[index] + std::bit_cast<Pair>(differences.words()[index]);
      store(words[index + stride], to);
    }
    std::copy(words.end() - stride, words.end(), before.begin());
  }
  return true;
}

bool unpack_block(ByteView packed, std::span<std::byte> block) {
  const ByteView groups = packed.subspan(1, packed.size() - 1 - sizeof(Word));
  return [&]<std::size_t... index>(std::index_sequence<index...>) {
    return (
        (packed[0] == std::byte{strides[index]} && unpack_groups<strides[index]>(groups, block)) ||
        ...);
  }(std::make_index_sequence<strides.size()>());
}

// Compiles the function once more, with all that it calls, for the processors since Haswell.
template <auto function>
[[gnu::flatten, gnu::target("avx2,bmi,bmi2,popcnt")]] auto with_avx2(auto... arguments) {
  return function(arguments...);
}

template <auto function>
auto call_fastest(auto... arguments) {
  const bool has_avx2 = __builtin_cpu_supports("avx2") && __builtin_cpu_supports("bmi2");
  return has_avx2 ? with_avx2<function>(arguments...) : function(arguments...);
}

bool is_zero(ByteView block) {
  return load<Word>(block.data()) == 0 &&
         std::memcmp(block.data(), &block[sizeof(Word)], block.size() - sizeof(Word)) == 0;
}

}  // namespace

ByteView Packer::pack(ByteView block) {
  if (is_zero(block)) return {};
  const std::size_t size = call_fastest<pack_block>(block, packed_);
  return size < block.size() ? ByteView(packed_, size) : block;
}

bool unpack(ByteView packed, std::span<std::byte> block) {
  if (packed.size() > block.size() || packed.size() % packing_unit != 0) return false;
  if (packed.empty()) {
    std::memset(block.data(), 0, block.size());
  } else if (packed.size() == block.size()) {
    std::memcpy(block.data(), packed.data(), block.size());
  } else {
    return call_fastest<unpack_block>(packed, block);
  }
  return true;
}

}  // namespace tocsin
