// The files of a checkpoint, and the names of its folders.
#include "base/copy_bytes.hpp"
#include "input.hpp"
#include "store/disk/folder.hpp"
#include "store/disk/part_format.hpp"

using namespace tocsin;
using namespace tocsin::store;

namespace {

const Flush flush{{.stamp = 1, .label = 0, .shard_count = 1}, 2};

bool passes(const Bytes& contents) {
  const auto read_at = [&](std::uint64_t offset, std::span<std::byte> bytes) {
    if (offset > contents.size() || bytes.size() > contents.size() - offset)
      throw Error("too short");
    copy_bytes(ByteView(contents).subspan(offset, bytes.size()), bytes.data());
  };
  const BufferPool buffers({.memory_max = 1 << 20, .spill_folder = ""});
  bool is_damaged = false;
  const PartReader reader{read_at,
                          buffers,
                          {},
                          true,
                          [](std::uint64_t) {},
                          [](const Shard&) {},
                          [&](const std::string&) { is_damaged = true; }};
  try {
    const auto seat = reader.read(flush, NodeId{0});
    if (seat) static_cast<void>(ParitySets(seat->layout).covering(NodeId{0}));
    return seat && !is_damaged;
  } catch (const store::NoRoom&) {
    return false;
  }
}

Bytes join(Bytes head, ByteView rest) {
  head.insert(head.end(), rest.begin(), rest.end());
  return head;
}

// No fuzzer would guess the checksum, so any index is given the right one.
void try_any_index(fuzz::Input& input) {
  auto seat = input.draw<Seat>();
  seat.layout.id.version = flush.version;
  passes(join(encode_part_head(flush, seat), input.take_rest()));
}

void try_damage(fuzz::Input& input) {
  const auto shard = input.draw<Bytes>();
  const Seat seat{.layout = {.id = {.version = flush.version}},
                  .manifests = {{.shards = {{{flush.version}, shard.size(), checksum(shard)}}}}};
  Bytes contents = join(encode_part_head(flush, seat), shard);
  TOCSIN_ASSERT(passes(contents));
  const std::size_t place = input.draw<std::uint16_t>() % contents.size();
  TOCSIN_ASSERT(!passes({contents.begin(), contents.begin() + place}));
  contents[place] ^= std::byte{1} << input.below(8);
  TOCSIN_ASSERT(!passes(contents));
}

void try_name(const std::string& name) {
  const std::optional<Flush> parsed = parse_flush_name(name);
  TOCSIN_ASSERT(!parsed || name_of(*parsed) == name);
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  fuzz::Input input(data, size);
  const std::size_t choice = input.below(4);
  if (choice == 0) {
    const ByteView contents = input.take_rest();
    passes({contents.begin(), contents.end()});
  } else if (choice == 1) {
    try_any_index(input);
  } else if (choice == 2) {
    try_damage(input);
  } else {
    std::string name = name_of(input.draw<Flush>());
    const std::size_t place = input.below(name.size());
    const std::size_t count = input.below(8);
    try_name(name.replace(place, count, input.draw<std::string>()));
  }
  return 0;
}
