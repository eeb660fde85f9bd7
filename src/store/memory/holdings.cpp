#include "store/memory/holdings.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "store/memory/compression.hpp"
#include "store/parity/erasure_code.hpp"

namespace tocsin::store {
namespace {

ByteView clip(ByteView source, std::uint64_t offset, std::size_t size) {
  source = source.subspan(std::min(offset, source.size()));
  return source.first(std::min(size, source.size()));
}

// `held` is a Shard or a Parity.
bool read_piece(const auto& held, ByteView piece, std::size_t position,
                const Holdings::Reader& reader, Holdings::Check check) {
  reader(position, piece);
  return check != Holdings::Check::verify || held.block_checksums.verify(held.bytes(), piece);
}

}  // namespace

const Manifest* Seat::manifest_of(NodeId owner) const {
  const auto found = std::ranges::find(manifests, owner, &Manifest::owner);
  return found == manifests.end() ? nullptr : &*found;
}

Seat Seat::sealed() const {
  Seat copy = *this;
  for (Parity& each : copy.parity) {
    if (each.block_checksums.empty() && each.size > 0) continue;  // It has one from disk.
    RunningChecksum whole;
    for (std::uint64_t offset = 0; offset < each.size; offset += block_size) {
      const ByteView block = clip(each.bytes(), offset, block_size);
      whole.add(block);
      if (!each.block_checksums.verify(each.bytes(), block))
        throw Error("a copy in memory is damaged");
    }
    each.checksum = whole.finish();
  }
  return copy;
}

std::size_t Holdings::drop_if(auto& map, const auto& predicate) {
  if (std::ranges::none_of(map, predicate)) return 0;
  const auto closed = gate_.close();
  return std::erase_if(map, predicate);
}

void Holdings::add(Shard shard) {
  const auto closed = gate_.close();
  const auto [entry, is_new] = shards_.try_emplace(shard.info.key);
  if (is_new) entry->second = std::move(shard);
}

void Holdings::add_loaded(Seat seat) {
  const auto closed = gate_.close();
  const std::pair key(seat.layout.id, seat.node);
  loaded_seats_[key] = std::move(seat);
}

const Shard* Holdings::find(const ShardKey& key) const {
  const auto found = shards_.find(key);
  return found == shards_.end() ? nullptr : &found->second;
}

const Seat* Holdings::find(const DecisionId& layout, NodeId seat) const {
  const auto loaded = loaded_seats_.find({layout, seat});
  if (loaded != loaded_seats_.end()) return &loaded->second;
  const auto own = seats_.find(layout);
  return own != seats_.end() && seat == self_ ? &own->second : nullptr;
}

void Holdings::change_own_seat(const DecisionId& layout, const std::function<void(Seat&)>& change) {
  const auto closed = gate_.close();
  change(seats_.try_emplace(layout, Seat{.node = self_}).first->second);
}

void Holdings::expand(const ShardKey& key, const BufferPool& buffers) {
  store::expand(shards_.at(key), buffers);
}

void Holdings::end_loan(const ShardKey& key, BufferPointer copy) {
  const auto found = shards_.find(key);
  if (found == shards_.end()) return;
  const auto closed = gate_.close();
  found->second.buffer = std::move(copy);
  found->second.loan = nullptr;
}

bool Holdings::drop(const ShardKey& key) {
  return drop_if(shards_, [&](const auto& entry) { return entry.first == key; }) > 0;
}

bool Holdings::drop_if_damaged(const ShardKey& key) {
  const auto found = shards_.find(key);
  if (found == shards_.end()) return false;
  Shard& shard = found->second;
  if (!shard.is_intact()) return drop(key);
  if (!shard.original) return false;
  const auto [size, expected] = *shard.info.original;
  if (!has_shard_checksum(shard.original->bytes().first(size), expected)) shard.original = nullptr;
  return !shard.original;
}

void Holdings::drop_obsolete(const Watermarks& watermarks) {
  const auto is_dropped = retention_.advance(watermarks);
  drop_if(shards_, [&](const auto& entry) { return is_dropped(entry.first.version); });
  drop_if(refusals_, [&](const auto& entry) { return is_dropped(entry.first); });
  drop_if(seats_, [&](const auto& entry) { return watermarks.is_obsolete(entry.first); });
  if (!watermarks.is_searching()) drop_if(loaded_seats_, [](const auto&) { return true; });
}

bool Holdings::drop_copies(const Layout& layout, const Watermarks& watermarks) {
  return drop_if(shards_, [&](const auto& entry) {
           const ShardKey& key = entry.first;
           const auto is_given_here = [&](const Version& version, const Directory& directory) {
             return version == key.version && directory.node_of(key.number) == self_;
           };
           return key.version == layout.version() &&
                  !is_given_here(layout.version(), layout.owners) &&
                  !is_given_here(watermarks.committed.version(), watermarks.committed.owners) &&
                  !is_given_here(watermarks.adoption.id.version, watermarks.adoption.heirs);
         }) > 0;
}

void Holdings::refuse(const Version& version, const std::string& reason) {
  refusals_.try_emplace(version, fmt::format("node {} {}", index_of(self_), reason));
}

bool Holdings::read(const DecisionId& layout, const Term& term, std::size_t size,
                    const Reader& reader, Check check) const {
  if (term.kind == Term::Kind::shard) {
    const Shard* shard = find({layout.version, term.number});
    if (shard == nullptr) return false;
    const std::uint64_t offset = std::min(term.offset, shard->info.size);
    return read_shard(*shard, offset, std::min(size, shard->info.size - offset), 0, reader, check);
  }
  const Seat* seat = find(layout, term.seat);
  if (seat == nullptr) return false;
  if (term.kind == Term::Kind::column) {
    const Manifest* manifest = seat->manifest_of(term.seat);
    return manifest != nullptr &&
           read_column(*manifest, term.offset, size, reader, check, seat->damaged_shards);
  }
  const auto parity = std::ranges::find(seat->parity, term.number, &Parity::set);
  if (parity == seat->parity.end()) return false;
  if (seat->has_damage && !parity->block_checksums.empty()) check = Check::verify;
  return read_piece(*parity, clip(parity->bytes(), term.offset, size), 0, reader, check);
}

std::optional<StoredBlock> Holdings::locate(const DecisionId& layout, const Term& term,
                                            std::size_t size) const {
  const auto locate_in = [&](const ShardKey& key,
                             std::uint64_t offset) -> std::optional<StoredBlock> {
    const Shard* shard = find(key);
    if (shard == nullptr || shard->loan || shard->buffer->is_on_disk()) return std::nullopt;
    const ByteView block = clip(shard->bytes(), offset, size);
    if (block.size() != block_size) return std::nullopt;
    return StoredBlock{shard->buffer->file(), offset, block_size,
                       shard->block_checksums.combined(offset, block)};
  };
  if (term.kind == Term::Kind::shard) return locate_in({layout.version, term.number}, term.offset);
  const Seat* seat = term.kind == Term::Kind::column ? find(layout, term.seat) : nullptr;
  const Manifest* manifest = seat != nullptr ? seat->manifest_of(term.seat) : nullptr;
  if (manifest == nullptr) return std::nullopt;
  std::uint64_t offset = term.offset;
  for (const ShardInfo& info : manifest->shards) {
    if (offset < info.size) return locate_in(info.key, offset);
    offset -= info.size;
  }
  return std::nullopt;
}

bool Holdings::add_verified(const DecisionId& layout, const Term& term,
                            std::span<std::byte> sum) const {
  const auto add_piece = [&](std::size_t offset, ByteView piece) {
    multiply_add(sum.subspan(offset), term.weight, piece);
  };
  return read(layout, term, sum.size(), add_piece, Check::verify);
}

bool Holdings::read_shard(const Shard& shard, std::uint64_t offset, std::size_t size,
                          std::size_t position, const Reader& reader, Check check) const {
  if (!shard.loan) {
    const ByteView piece = shard.bytes().subspan(offset, size);
    if (check != Check::if_spilled || !shard.buffer->is_on_disk() || shard.block_checksums.empty())
      return read_piece(shard, piece, position, reader, check);
    const bool is_intact = read_piece(shard, piece, position, reader, Check::verify);
    if (!is_intact) on_damage_(shard.info.key);
    return is_intact;
  }
  thread_local Bytes room(block_size + 2 * BlockChecksums::unit);
  const auto [begin, end] = BlockChecksums::units_around(offset, size, shard.info.size);
  TOCSIN_ASSERT(end - begin <= room.size());
  const std::span units = std::span(room).first(end - begin);
  if (!shard.read_lent(begin, units)) return false;
  reader(position, units.subspan(offset - begin, size));
  return true;
}

bool Holdings::read_column(const Manifest& manifest, std::uint64_t offset, std::size_t size,
                           const Reader& reader, Check check,
                           std::span<const Shard> damaged) const {
  std::size_t done = 0;
  for (const ShardInfo& info : manifest.shards) {
    if (done == size) break;
    if (offset >= info.size) {
      offset -= info.size;
      continue;
    }
    const Shard* intact = find(info.key);
    const Shard* shard = intact;
    for (const Shard& each : damaged) {
      if (intact == nullptr && each.info.key == info.key) shard = &each;
    }
    if (shard == nullptr || shard->info.size != info.size) return false;
    const std::size_t piece_size = std::min(size - done, info.size - offset);
    if (!read_shard(*shard, std::exchange(offset, 0), piece_size, done, reader,
                    shard == intact ? check : Check::verify))
      return false;
    done += piece_size;
  }
  return true;
}

Description Holdings::describe(const Describe& question) const {
  Description answer{.task = question.task};
  if (!question.layout) {
    if (const Shard* shard = find(question.key)) answer.info = shard->info;
    answer.column_size = bytes_of(question.key.version);
  } else if (const Seat* seat = find(question.layout, question.seat)) {
    for (const Manifest& manifest : seat->manifests) {
      std::uint64_t offset = 0;
      for (const ShardInfo& info : manifest.shards) {
        if (info.key == question.key) return {question.task, info, offset, manifest.column_size()};
        offset += info.size;
      }
    }
  }
  return answer;
}

std::vector<Holding> Holdings::report() const {
  std::map<Version, Holding> by_version;
  for (const auto& [key, shard] : shards_) {
    Holding& holding = by_version[key.version];
    append(holding.shards, {key.number, key.number});
    holding.bytes += shard.info.size;
  }
  for (const auto& [version, reason] : refusals_) by_version[version].refusal = reason;
  std::vector<Holding> held;
  for (auto& [version, holding] : by_version) {
    holding.version = version;
    holding.node = self_;
    held.push_back(std::move(holding));
  }
  return held;
}

ShardRanges Holdings::shards_of(const Version& version) const {
  ShardRanges numbers;
  for (const auto& [key, shard] : shards_) {
    if (key.version == version) append(numbers, {key.number, key.number});
  }
  return numbers;
}

std::vector<ShardKey> Holdings::lent_shards() const {
  std::vector<ShardKey> keys;
  for (const auto& [key, shard] : shards_) {
    if (shard.loan) keys.push_back(key);
  }
  return keys;
}

std::vector<ShardInfo> Holdings::list() const {
  std::vector<ShardInfo> infos;
  infos.reserve(shards_.size());
  for (const auto& [key, shard] : shards_) infos.push_back(shard.info);
  return infos;
}

std::vector<ShardInfo> Holdings::list_in_manifests(const DecisionId& layout,
                                                   const ShardRanges& numbers) const {
  std::vector<ShardInfo> infos;
  const Seat* seat = find(layout, self_);
  if (seat == nullptr) return infos;
  for (const Manifest& manifest : seat->manifests) {
    std::ranges::copy_if(manifest.shards, std::back_inserter(infos),
                         [&](const ShardInfo& info) { return contains(numbers, info.key.number); });
  }
  return infos;
}

std::uint64_t Holdings::bytes_of(const Version& version) const {
  std::uint64_t bytes = 0;
  for (const auto& [key, shard] : shards_) bytes += key.version == version ? shard.info.size : 0;
  return bytes;
}

std::uint64_t Holdings::estimate_memory_of(const Version& version, std::size_t rank_count) const {
  std::uint64_t bytes = 0;
  std::uint64_t count = 0;
  for (const auto& [key, shard] : shards_) {
    const std::uint64_t memory = key.version == version ? shard.info.image().memory : 0;
    bytes += memory;
    count += memory > 0 ? 1 : 0;
  }
  return count == 0 ? 0 : std::max(bytes, bytes / count * rank_count);
}

bool Holdings::has_abandoned(const Watermarks& watermarks) const {
  return std::ranges::any_of(
      shards_, [&](const auto& entry) { return watermarks.is_abandoned(entry.first.version); });
}

}  // namespace tocsin::store
