#include "base/checksum.hpp"

#include <utility>

#include "base/shard_checksum.hpp"
#include "base/stream_input.hpp"
#include "base/xxh3/variant.hpp"

namespace tocsin {
namespace {

constexpr xxh3::Variant sse2{XXH3_64bits, XXH3_64bits_update, XXH3_128bits_withSeed};

const xxh3::Variant& fastest_variant() {
  // AVX-512 lowers the clock of the processors that came before VBMI2, and so would slow the
  // program's own work.
  if (__builtin_cpu_supports("avx512vbmi2")) return xxh3::avx512;
  return __builtin_cpu_supports("avx2") ? xxh3::avx2 : sse2;
}

}  // namespace

std::uint64_t checksum(ByteView bytes) {
  return fastest_variant().hash(bytes.data(), bytes.size());
}

WideHash wide_hash(ByteView bytes, std::uint64_t seed) {
  const XXH128_hash_t hash = fastest_variant().wide_hash(bytes.data(), bytes.size(), seed);
  return {hash.low64, hash.high64};
}

struct RunningChecksum::State : XXH3_state_t {};

void RunningChecksum::DeleteState::operator()(State* state) const { delete state; }

void RunningChecksum::add(ByteView piece) {
  if (!state_) {
    state_.reset(new State{});
    XXH3_64bits_reset(state_.get());
  }
  fastest_variant().update(state_.get(), piece.data(), piece.size());
}

std::uint64_t RunningChecksum::value() const {
  return state_ ? XXH3_64bits_digest(state_.get()) : checksum({});
}

std::uint64_t RunningChecksum::finish() { return std::exchange(*this, {}).value(); }

std::optional<std::uint64_t> UnitHasher::take_from(ByteView& piece) {
  static_assert(sizeof state_ >= sizeof(XXH3_state_t));
  const ByteView part = take_front(piece, checksum_unit - size_);
  if (part.size() == checksum_unit) return unit_checksum(part);
  auto* const state = reinterpret_cast<XXH3_state_t*>(state_);
  if (size_ == 0) XXH3_64bits_reset(state);
  fastest_variant().update(state, part.data(), part.size());
  size_ += part.size();
  return size_ == checksum_unit ? finish() : std::nullopt;
}

std::optional<std::uint64_t> UnitHasher::finish() {
  if (std::exchange(size_, 0) == 0) return std::nullopt;
  return XXH3_64bits_digest(reinterpret_cast<XXH3_state_t*>(state_)) | 1;
}

}  // namespace tocsin
