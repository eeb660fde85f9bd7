// The files of a checkpoint, and the names of its folders.
#include "base/checksum.hpp"
#include "input.hpp"
#include "store/files.hpp"
#include "store/folder.hpp"

using namespace tocsin;
using namespace tocsin::store;

namespace {

Bytes contents_of(const Descriptor& file) {
  const Mapping mapping = map_sealed(file.get());
  return {mapping.bytes().begin(), mapping.bytes().end()};
}

bool passes(const Bytes& contents) {
  if (const auto shard = decode_shard(contents)) {  // On the heap, where ASan guards both ends.
    for (const auto& [id, block] : shard->blocks) (void)block.intact();
  }
  Descriptor file = make_memory_file();
  append(file.get(), contents, "write a shard");
  return open_shard(std::move(file), Verification::everything) != nullptr;
}

// No fuzzer would guess the checksum, so any index is given the right one.
void try_any_index(fuzz::Input& input) {
  const ByteView index = input.take(input.below(256));
  const ByteView blocks = input.take_rest();
  const std::array<std::uint64_t, 2> numbers{index.size(), checksum(index)};
  Bytes contents;
  for (const ByteView piece : {ByteView(std::as_bytes(std::span("TOCSINP1", 8))),
                               ByteView(std::as_bytes(std::span(numbers))), index, blocks}) {
    contents.insert(contents.end(), piece.begin(), piece.end());
  }
  passes(contents);
}

void try_damage(fuzz::Input& input) {
  auto blocks = input.draw<std::array<Bytes, 2>>();
  const auto ids = input.draw<std::array<BlockId, 2>>();
  Bytes contents = contents_of(encode_shard({.version = {1, 0, 1}}, input.draw<NodeId>(),
                                            {{ids[0], blocks[0]}, {ids[1], blocks[1]}}));
  TOCSIN_ASSERT(passes(contents));
  const std::size_t place = input.draw<std::uint16_t>() % contents.size();
  TOCSIN_ASSERT(!passes({contents.begin(), contents.begin() + place}));
  contents[place] ^= std::byte{1} << input.below(8);
  TOCSIN_ASSERT(!passes(contents));
}

void try_name(const std::string& name) {
  const std::optional<Flush> flush = parse_flush_name(name);
  TOCSIN_ASSERT(!flush || name_of(*flush) == name);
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
