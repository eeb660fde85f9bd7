#include "store/parity/column_survey.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cstring>

namespace tocsin::store {
namespace {

constexpr std::size_t blocks_per_job = 64;

struct Survey {
  Manifest manifest;
  std::function<void(ColumnChanges)> done;
  Manifest base;
  ColumnChanges changes;  // Each job writes only its own blocks' flags.
  std::size_t jobs_left = 1;

  void end_job() {
    if (--jobs_left == 0) done(std::move(changes));
  }
};

// Whether every block has the same place, in the same parity set.
bool have_same_shape(Layout first, const Layout& second) {
  first.id = second.id;
  return first == second;
}

// The shard that has that byte of a column, and the byte's offset in it. Null if it is gone.
std::pair<const Shard*, std::uint64_t> locate(const Holdings& holdings, const Manifest& manifest,
                                              std::uint64_t offset) {
  for (const ShardInfo& info : manifest.shards) {
    if (offset < info.size) return {holdings.find(info.key), offset};
    offset -= info.size;
  }
  return {};
}

// Judges a block without reading it, where that is possible. To read a lent one is to pack it.
std::optional<bool> is_plainly_unchanged(const Holdings& holdings, const Survey& survey,
                                         std::uint64_t offset, std::size_t size) {
  const auto [fresh, fresh_offset] = locate(holdings, survey.manifest, offset);
  const auto [old, old_offset] = locate(holdings, survey.base, offset);
  if (fresh == nullptr || old == nullptr) return false;
  // It is a still segment, which was verified when it was kept for this version.
  if (fresh->buffer && fresh->buffer == old->buffer && fresh_offset == old_offset &&
      fresh_offset + size <= fresh->info.size)
    return true;
  for (std::size_t at = 0; at + checksum_unit <= size; at += checksum_unit) {
    if (fresh_offset + at + checksum_unit > fresh->info.size ||
        old_offset + at + checksum_unit > old->info.size)
      break;
    const std::uint64_t fresh_sum = fresh->block_checksums.at(fresh_offset + at);
    const std::uint64_t old_sum = old->block_checksums.at(old_offset + at);
    if (fresh_sum != 0 && old_sum != 0 && fresh_sum != old_sum) return false;
  }
  return std::nullopt;
}

// A block that has changed mostly does so in its first bytes, and then costs next to nothing.
bool is_unchanged(const Holdings& holdings, const Survey& survey, std::uint64_t offset,
                  std::size_t size) {
  const auto inside = holdings.gate().enter();
  if (const auto verdict = is_plainly_unchanged(holdings, survey, offset, size)) return *verdict;
  const NodeId self = survey.manifest.owner;
  const auto old_bytes = [&](std::size_t at) {
    return Term{self, self, Term::Kind::column, 0, offset + at};
  };
  bool is_equal = true;
  const auto compare = [&](std::size_t at, ByteView fresh) {
    const auto compare_piece = [&](std::size_t within, ByteView old) {
      is_equal = is_equal && (fresh.data() + within == old.data() ||
                              std::memcmp(fresh.data() + within, old.data(), old.size()) == 0);
    };
    if (!holdings.read(survey.changes.base, old_bytes(at), fresh.size(), compare_piece))
      is_equal = false;
  };
  // The old parity is of the old bytes as they were published, which memory may no longer hold.
  return holdings.read_column(survey.manifest, offset, size, compare) && is_equal &&
         holdings.read(
             survey.changes.base, old_bytes(0), size, [](std::size_t, ByteView) {},
             Holdings::Check::verify);
}

void compare_with_base(const ServerContext& context, const std::shared_ptr<Survey>& survey,
                       const Manifest& base) {
  // To send a difference is to read the old bytes, which is slower from a disk than to send all.
  const auto is_gone = [&](const ShardInfo& info) {
    const Shard* old = context.holdings.find(info.key);
    return old == nullptr || (old->buffer && old->buffer->is_written_behind());
  };
  if (std::ranges::any_of(base.shards, is_gone)) return;
  survey->base = base;
  const auto [shorter, longer] = std::minmax({base.column_size(), survey->manifest.column_size()});
  survey->changes = {base.layout, std::vector<std::uint8_t>(block_count(longer), 1)};
  if (longer <= block_size) return;  // It is not worth a thread.
  const std::size_t comparable = shorter == longer ? block_count(shorter) : shorter / block_size;
  for (std::size_t first = 0; first < comparable; first += blocks_per_job) {
    const auto job = [&holdings = context.holdings, survey, first,
                      end = std::min(first + blocks_per_job, comparable), size = shorter] {
      for (std::size_t block = first; block < end; ++block) {
        const std::uint64_t offset = block * block_size;
        if (is_unchanged(holdings, *survey, offset, std::min(block_size, size - offset)))
          survey->changes.flags[block] = 0;
      }
    };
    ++survey->jobs_left;
    context.workers.run(job, [survey] { survey->end_job(); });
  }
}

void drop_damaged_shards(const ServerContext& context, const std::shared_ptr<Survey>& survey) {
  for (const ShardInfo& info : survey->manifest.shards) {
    ++survey->jobs_left;
    context.verify(*context.holdings.find(info.key), [&context, survey,
                                                      key = info.key](bool is_intact) {
      if (!is_intact && context.holdings.drop_if_damaged(key))
        context.log_bad_copy(key.version, fmt::format("shard {} is damaged in memory", key.number));
      survey->end_job();
    });
  }
}

}  // namespace

void survey_column(const ServerContext& context, const Layout& layout, const Manifest& manifest,
                   std::function<void(ColumnChanges)> done) {
  const auto survey = std::make_shared<Survey>(Survey{manifest, std::move(done)});
  const Layout& committed = context.watermarks().committed;
  const Seat* seat = context.holdings.find(committed.id, context.self);
  const Manifest* base = seat != nullptr ? seat->manifest_of(context.self) : nullptr;
  if (layout.version() == committed.version()) {
    drop_damaged_shards(context, survey);
  } else if (base != nullptr && have_same_shape(layout, committed)) {
    compare_with_base(context, survey, *base);
  }
  context.loop.post([survey] { survey->end_job(); });
}

}  // namespace tocsin::store
