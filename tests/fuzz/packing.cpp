// Any bytes come back from Packer as they were, and none lead `unpack` out of its bounds.
#include "base/packing.hpp"
#include "base/error.hpp"

using namespace tocsin;

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const ByteView input(reinterpret_cast<const std::byte*>(data), size);
  Bytes block(4096);
  std::ignore = unpack(input.last(size - size % packing_unit), block);

  for (std::size_t index = 0; size > 0 && index < block.size(); ++index)
    block[index] = input[index % size];
  static Packer packer;
  Bytes unpacked(block.size());
  TOCSIN_ASSERT(unpack(packer.pack(block), unpacked) && unpacked == block);
  return 0;
}
