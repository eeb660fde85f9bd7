#include "messaging/io/view.hpp"

#include <algorithm>

namespace tocsin::io {
namespace {

void append(Extents& extents, Extent next) {
  if (!extents.empty() && extents.back().end() == next.offset) {
    extents.back().size += next.size;
  } else {
    extents.push_back(next);
  }
}

void flatten(const messaging::Datatype& type, std::size_t count, std::int64_t base, Extents& out) {
  if (type.size() == 0) return;
  if (type.contiguous(count)) {
    return append(
        out, {base + type.true_bounds().lower, static_cast<std::int64_t>(count * type.size())});
  }
  for (; count > 0; --count, base += type.extent()) {
    for (const messaging::TypeRun& run : type.runs()) {
      std::int64_t block = base + run.offset;
      for (std::size_t left = run.blocks; left > 0; --left, block += run.stride) {
        flatten(*run.item, run.length, block, out);
      }
    }
  }
}

}  // namespace

bool is_disjoint_and_ascending(const Extents& extents) {
  const auto reaches_back = [](Extent one, Extent next) { return next.offset < one.end(); };
  return std::ranges::adjacent_find(extents, reaches_back) == extents.end();
}

View::View(std::int64_t displacement, const messaging::Datatype& filetype)
    : displacement_(displacement), period_(filetype.extent()), starts_{0} {
  flatten(filetype, 1, 0, pattern_);
  for (const Extent& extent : pattern_) starts_.push_back(starts_.back() + extent.size);
}

Extents View::extents(std::int64_t position, std::int64_t size) const {
  const std::int64_t pattern_size = starts_.back();
  if (size == 0 || pattern_size == 0) return {};
  if (pattern_.size() == 1 && pattern_size == period_) {
    return {{displacement_ + pattern_.front().offset + position, size}};
  }
  std::int64_t base = displacement_ + position / pattern_size * period_;
  position %= pattern_size;
  auto index =
      static_cast<std::size_t>(std::ranges::upper_bound(starts_, position) - starts_.begin()) - 1;
  Extents extents;
  for (std::int64_t skipped = position - starts_[index]; size > 0; skipped = 0) {
    const std::int64_t taken = std::min(size, pattern_[index].size - skipped);
    append(extents, {base + pattern_[index].offset + skipped, taken});
    size -= taken;
    if (++index == pattern_.size()) {
      index = 0;
      base += period_;
    }
  }
  return extents;
}

bool View::goes_back() const { return !std::ranges::is_sorted(pattern_, {}, &Extent::offset); }

std::int64_t View::offset_of(std::int64_t position) const {
  const Extents first_byte = extents(position, 1);
  return first_byte.empty() ? displacement_ : first_byte.front().offset;
}

std::int64_t View::position_of(std::int64_t offset) const {
  if (pattern_.empty() || period_ <= 0) return 0;
  const std::int64_t start = displacement_ + pattern_.front().offset;
  const std::int64_t periods = std::max<std::int64_t>(offset - start, 0) / period_;
  offset -= displacement_ + periods * period_;
  std::int64_t position = periods * starts_.back();
  for (const Extent& extent : pattern_) {
    position += std::clamp<std::int64_t>(offset - extent.offset, 0, extent.size);
  }
  return position;
}

}  // namespace tocsin::io
