#include "snapshot/tracer/offset_table.hpp"

#include <unistd.h>

#include <memory>
#include <random>

#include "base/error.hpp"

namespace tocsin::snapshot::files {
namespace {

constexpr std::string_view action = "keep track of the inherited files";

}  // namespace

OffsetTable::OffsetTable(std::size_t entry_count)
    : file_(checked(::memfd_create("tocsin-offsets", MFD_CLOEXEC), action)) {
  const std::size_t size = sizeof(Header) + entry_count * sizeof(Entry);
  checked(::ftruncate(file_.get(), static_cast<off_t>(size)), action);
  map(size);
  std::random_device dice;
  new (&header()) Header{
      std::uniform_int_distribution<std::uint64_t>(image::used_at_unknown_time, INT64_MAX)(dice)};
  std::ranges::uninitialized_value_construct(entries());
}

OffsetTable::OffsetTable(Descriptor existing) : file_(std::move(existing)) {
  map(checked(::lseek(file_.get(), 0, SEEK_END), action));
}

void OffsetTable::map(std::size_t size) {
  memory_ = Mapping::shared(file_.get(), size);
  if (!memory_) throw_system_error(action);
}

std::span<OffsetTable::Entry> OffsetTable::entries() const {
  const std::span<std::byte> bytes = memory_.bytes().subspan(sizeof(Header));
  return {reinterpret_cast<Entry*>(bytes.data()), bytes.size() / sizeof(Entry)};
}

}  // namespace tocsin::snapshot::files
