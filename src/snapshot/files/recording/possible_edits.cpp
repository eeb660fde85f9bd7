#include "snapshot/files/recording/possible_edits.hpp"

#include <algorithm>

namespace tocsin::snapshot::files {
namespace {

constexpr std::uint64_t read_size_max = 1 << 20;

Extent in_whole_blocks(Extent range) {
  return {range.begin - range.begin % piece_size_max,
          range.end + piece_size_max - 1 - (range.end - 1) % piece_size_max};
}

}  // namespace

// The other old bytes have yet to be saved anyway.
void PossibleEdits::on_changed(std::uint64_t size, const Extents& saved) {
  has_other_writers_ = true;
  suspect_ = saved;
  suspect_.add({first_size_.value_or(0), size});
  suspect_.remove({size, UINT64_MAX});
}

void PossibleEdits::on_doubt(std::uint64_t size, const Extents& saved) {
  if (size <= small_file_size_max) return on_changed(size, saved);
  if (!has_had_grant_) suspect_.add({size_left_, size});
}

void PossibleEdits::on_burst(std::uint64_t size) {
  size_left_ = size;
  if (first_size_) return;
  first_size_ = size;
  own_ = OwnBytes(size);
}

void PossibleEdits::before_change(bool is_cached, bool is_grant) {
  is_cached_ = is_cached;
  has_had_grant_ |= is_grant;
}

std::vector<Extent> PossibleEdits::take(Extent range, const Extents& saved, bool is_removal) {
  const bool is_write = range.end != UINT64_MAX;
  due_ = {};
  read_ = {};
  if (is_untracked_ || range.begin >= range.end) return {};
  // One host that removes what many have written must not copy all of that.
  const bool spares_others = is_removal && is_cached_ && suspect_.end() > small_file_size_max;
  for (const Extent run : suspect_.within(range)) {
    for (const Extent part : spares_others ? own_.written().within(run) : std::vector{run})
      due_.add(part);
  }
  suspect_.remove(range);
  if (!is_removal && (is_cached_ || has_other_writers_ || (has_had_grant_ && is_write))) {
    for (const Extent run : own_.written().within(range)) due_.add(run);
  }
  // Old bytes of a large file are saved in smaller units than another node's hashes can judge. A
  // write that goes on from saved bytes reads ahead by itself.
  const Extent old{range.begin, std::min(range.end, first_size_.value_or(0))};
  if (!is_small() && old.begin < old.end && !saved.contains(old) &&
      saved.run_before(old.begin) == 0) {
    if (old.begin % piece_size_max != 0) due_.add({old.begin, old.begin + 1});
    if (is_write && range.end % piece_size_max != 0) due_.add({old.end - 1, old.end});
  }
  Extents blocks;
  for (const Extent run : due_.runs()) blocks.add(in_whole_blocks(run));
  std::vector<Extent> taken;
  for (const auto [begin, end] : blocks.runs()) {
    for (std::uint64_t offset = begin; offset < end; offset += read_size_max)
      taken.push_back({offset, std::min(offset + read_size_max, end)});
  }
  return taken;
}

bool PossibleEdits::is_own(int file, Extent blocks) {
  const std::vector<Extent> due = due_.within(blocks);
  if (!is_untracked_ && std::ranges::all_of(due, [&](Extent run) { return own_.knows(run); })) {
    read_from_ = blocks.begin;
    read_ = read_at(file, blocks.begin, blocks.end - blocks.begin, path_through(file));
    if (std::ranges::all_of(due, [&](Extent run) { return own_.confirm(run, read_from_, read_); }))
      return true;
  }
  suspect_.remove(blocks);
  has_saved_own_ |= !own_.written().within(blocks).empty();
  return false;
}

bool PossibleEdits::try_to_drop_own(int file, std::vector<Extent>& runs) {
  std::vector<Extent> others;
  try {
    std::ranges::remove_copy_if(runs, std::back_inserter(others),
                                [&](Extent blocks) { return is_own(file, blocks); });
  } catch (const Error&) {
    read_ = {};
    return false;
  }
  runs = std::move(others);
  return true;
}

ReadBytes PossibleEdits::take_read_bytes(Extent range) {
  Bytes bytes = std::exchange(read_, {});
  if (range.begin < read_from_ || range.end > read_from_ + bytes.size()) return {};
  return
      [bytes = std::move(bytes), first = read_from_](std::uint64_t from, std::span<std::byte> out) {
        std::ranges::copy(ByteView(bytes).subspan(from - first, out.size()), out.begin());
        return out.size();
      };
}

}  // namespace tocsin::snapshot::files
