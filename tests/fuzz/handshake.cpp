// The frames that open a TCP connection. No forgery is accepted, and no request is accepted twice.
#include "agent/network/handshake.hpp"

#include <set>

#include "input.hpp"

using namespace tocsin;
using namespace tocsin::agent;

namespace {

constexpr JobId job{1};
constexpr std::size_t node_count = 3;

// Seals content that Handshake itself would never produce.
Bytes seal_as_insider(Bytes content) {
  Bytes labelled = wire::encode(std::string("tocsin streams 1"));
  labelled.insert(labelled.end(), fuzz::secret.begin(), fuzz::secret.end());
  content.resize(Handshake::frame_size - protocol::Authenticator::tag_size);
  protocol::Authenticator(labelled, job).seal(content);
  return content;
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  Handshake caller(fuzz::secret, job, NodeId{0}, node_count);
  Handshake callee(fuzz::secret, job, NodeId{1}, node_count);
  const Handshake other_job(fuzz::secret, JobId{2}, NodeId{0}, node_count);
  const ConnectRequest first = caller.next_request(NodeId{1}, CheckpointServerLink{});
  TOCSIN_ASSERT(seal_as_insider(wire::encode(first)) == caller.seal(first));

  std::set<std::pair<NodeId, std::uint64_t>> taken;
  for (fuzz::Input input(data, size); !input.empty();) {
    const auto request = input.draw<ConnectRequest>();
    Bytes frame = input.draw<bool>() ? caller.seal(request) : seal_as_insider(input.draw<Bytes>());

    Bytes altered = frame;
    altered[input.below(frame.size())] ^= std::byte{1} << input.below(8);
    for (const Bytes& forgery : {altered, input.draw<Bytes>(), other_job.seal(request)}) {
      TOCSIN_ASSERT(!callee.open_request(forgery) && !caller.open_reply(request, forgery));
      TOCSIN_ASSERT(!callee.confirms(request, forgery));
    }
    TOCSIN_ASSERT(!callee.open_request(callee.seal(request, ConnectReply::accepted)));
    TOCSIN_ASSERT(!caller.open_reply(request, caller.seal(request)));

    (void)caller.open_reply(request, frame);
    if (const std::optional<ConnectRequest> opened = callee.open_request(frame)) {
      TOCSIN_ASSERT(opened->to == NodeId{1} && index_of(opened->from) < node_count);
      TOCSIN_ASSERT(taken.emplace(opened->from, opened->serial).second);
    }
  }
  return 0;
}
