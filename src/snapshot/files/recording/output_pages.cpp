#include "snapshot/files/recording/output_pages.hpp"

#include <lz4.h>

#include <ranges>

#include "base/checksum.hpp"

namespace tocsin::snapshot::files {
namespace {

using States = OutputPages::States;

constexpr std::size_t states_per_page = 64;
constexpr std::size_t bucket_count = 4096;
constexpr std::size_t lz4_ratio_max = 255;

// A page is the size of its encoded states, and then those as an LZ4 block.
Bytes pack(const States& states) {
  const Bytes plain = wire::encode(states);
  Bytes block(LZ4_COMPRESSBOUND(plain.size()));
  block.resize(::LZ4_compress_default(
      reinterpret_cast<const char*>(plain.data()), reinterpret_cast<char*>(block.data()),
      static_cast<int>(plain.size()), static_cast<int>(block.size())));
  Bytes page = wire::encode(plain.size());
  page.insert(page.end(), block.begin(), block.end());
  return page;
}

std::set<OutputKey> keys_of(const States& states) {
  std::set<OutputKey> keys;
  for (const OutputState& state : states) {
    keys.insert({key_of_path(state.path), key_of_inode(state.inode)});
    for (std::string folder = parent_of(state.path); keys.insert(key_below(folder)).second;)
      folder = parent_of(folder);
  }
  return keys;
}

}  // namespace

OutputKey key_of_path(std::string_view path) { return checksum(std::as_bytes(std::span(path))); }
OutputKey key_of_inode(std::uint64_t inode) { return checksum(wire::encode(inode)); }
OutputKey key_below(const std::string& folder) { return key_of_path(folder + '/'); }

States OutputPages::unpack(ByteView page) {
  wire::Reader reader(page);
  std::size_t size = 0;
  Bytes plain(reader.get(size) && size / lz4_ratio_max <= page.size() ? size : 0);
  const int unpacked = ::LZ4_decompress_safe(
      reinterpret_cast<const char*>(reader.rest().data()), reinterpret_cast<char*>(plain.data()),
      static_cast<int>(reader.rest().size()), static_cast<int>(plain.size()));
  std::optional<States> states = wire::decode<States>(plain);
  if (unpacked != std::ssize(plain) || !states)
    throw Error("a checkpoint's list of files is damaged");
  return std::move(*states);
}

// The files that change at every checkpoint soon have pages to themselves.
void OutputPages::add(States states) {
  std::ranges::stable_sort(states, std::greater(), &OutputState::version);
  for (auto first = states.begin(); first != states.end();) {
    const auto end = std::ranges::next(first, states_per_page, states.end());
    const States some(std::move_iterator(std::exchange(first, end)), std::move_iterator{end});
    pages_[++last_number_] = std::make_shared<const Bytes>(pack(some));
    for (const OutputKey key : keys_of(some))
      buckets_[key % bucket_count].emplace_back(key >> 32, last_number_);
  }
}

std::set<std::uint32_t> OutputPages::numbers_with(const std::set<OutputKey>& keys) const {
  std::set<std::uint32_t> numbers;
  for (const OutputKey key : keys) {
    const auto bucket = buckets_.find(key % bucket_count);
    if (bucket == buckets_.end()) continue;
    for (const auto& [half, number] : bucket->second) {
      if (half == key >> 32) numbers.insert(number);
    }
  }
  return numbers;
}

States OutputPages::find(const std::set<OutputKey>& keys) const {
  States found;
  for (const std::uint32_t number : numbers_with(keys)) {
    for (OutputState& state : unpack(*pages_.at(number))) {
      if (keys.contains(key_of_path(state.path)) || keys.contains(key_of_inode(state.inode)))
        found.push_back(std::move(state));
    }
  }
  return found;
}

States OutputPages::remove(std::uint32_t number) {
  States states = unpack(*pages_.extract(number).mapped());
  for (const OutputKey key : keys_of(states))
    std::erase_if(buckets_[key % bucket_count], [&](auto entry) { return entry.second == number; });
  return states;
}

States OutputPages::take(OutputKey key) {
  States taken;
  for (const std::uint32_t number : numbers_with({key}))
    std::ranges::move(remove(number), std::back_inserter(taken));
  return taken;
}

States OutputPages::take_if_any(const std::function<bool(const OutputState&)>& is_due) {
  States taken;
  for (const auto& [number, page] : std::map(pages_)) {
    if (std::ranges::any_of(unpack(*page), is_due))
      std::ranges::move(remove(number), std::back_inserter(taken));
  }
  return taken;
}

std::vector<ByteView> OutputPages::keep_only(const std::vector<Bytes>& wanted) {
  std::map<WideHash, ByteView> lacking;
  for (const Bytes& page : wanted) lacking[wide_hash(page, 0)] = page;
  for (const auto& [number, page] : std::map(pages_)) {
    if (lacking.erase(wide_hash(*page, 0)) == 0) remove(number);
  }
  const auto pages = lacking | std::views::values;
  return {pages.begin(), pages.end()};
}

void OutputPages::append_to(std::vector<Page>& pages) const {
  std::ranges::copy(pages_ | std::views::values, std::back_inserter(pages));
}

void OutputPages::for_each(const std::function<void(const OutputState&)>& visit) const {
  for (const Page& page : pages_ | std::views::values) std::ranges::for_each(unpack(*page), visit);
}

}  // namespace tocsin::snapshot::files
