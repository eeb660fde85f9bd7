// The raw stream between two checkpoint servers. How it is cut into pieces must make no difference.
#include "base/copy_bytes.hpp"
#include "input.hpp"
#include "store/streams/frames.hpp"
#include "store/streams/messages.hpp"

using namespace tocsin;
using namespace tocsin::store;

namespace {

std::pair<std::vector<Bytes>, bool> decode_in_pieces(fuzz::Input stream, std::size_t piece_size) {
  BlockPool blocks;
  FrameDecoder decoder(blocks);
  std::vector<Bytes> parts;
  while (!decoder.is_corrupt() && !stream.empty()) {
    const ByteView piece = stream.take(std::min(piece_size, decoder.space().size()));
    copy_bytes(piece, decoder.space().data());
    if (const auto frame = decoder.fill(piece.size())) {
      fuzz::check_decoder<PeerMessage>(frame->message);
      parts.insert(parts.end(), {frame->message, frame->payload});
    }
  }
  return {parts, decoder.is_corrupt()};
}

}  // namespace

// No fuzzer would guess the checksums, so the stream begins with well-formed frames.
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  fuzz::Input input(data, size);
  const std::size_t piece_size = 1 + input.below(40);
  Bytes stream;
  for (std::size_t frames = input.below(4); frames > 0; --frames) {
    const auto [message, payload] = input.draw<std::array<Bytes, 2>>();
    for (const Bytes& part : {encode_frame(frames, message, payload), payload}) {
      stream.insert(stream.end(), part.begin(), part.end());
    }
  }
  const ByteView rest = input.take_rest();
  stream.insert(stream.end(), rest.begin(), rest.end());
  const fuzz::Input whole(reinterpret_cast<const std::uint8_t*>(stream.data()), stream.size());
  TOCSIN_ASSERT(decode_in_pieces(whole, piece_size) == decode_in_pieces(whole, SIZE_MAX));
  fuzz::check_decoder<PeerMessage>(rest);
  return 0;
}
