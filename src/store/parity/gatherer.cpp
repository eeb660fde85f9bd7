#include "store/parity/gatherer.hpp"

#include <algorithm>

#include "base/copy_bytes.hpp"
#include "store/parity/erasure_code.hpp"

namespace tocsin::store {

void Gatherer::on_gather(Gather order) {
  const Chain& chain = order.chain;
  if (chain.size == 0 || chain.size > block_size) return;
  const std::size_t count = chain.terms.size();
  if (count == 0) return finish({std::move(order)});
  ++last_id_;
  for (std::uint32_t index = 0; index < count; ++index) {
    const Term& term = chain.terms[index];
    send_(term.host,
          LaneRequest{last_id_, index, chain.layout, order.base, term.offset, chain.size}, {});
  }
  unfinished_.emplace(last_id_, Sums{std::move(order), count});
}

void Gatherer::on_request(NodeId from, const LaneRequest& request) {
  if (request.size > block_size) return;
  const Term term{self_, self_, Term::Kind::column, 0, request.offset};
  const LaneBlock answer{request.gather, request.index, request.layout};
  if (auto stored =
          request.base ? std::nullopt : holdings_.locate(request.layout, term, request.size))
    return send_(from, answer, std::move(*stored));
  Bytes block = blocks_.take(request.size);
  std::span<std::byte> rest = block;
  const auto copy = [&](std::size_t, ByteView piece) {
    copy_bytes(piece, rest.data());
    rest = rest.subspan(piece.size());
  };
  bool has_lane =
      holdings_.read(request.layout, term, block.size(), copy, Holdings::Check::if_spilled);
  std::ranges::fill(rest, std::byte{0});
  if (has_lane && request.base) has_lane = holdings_.add_verified(request.base, term, block);
  send_(from, answer, has_lane ? std::move(block) : Bytes());
}

void Gatherer::on_block(const LaneBlock& answer, Bytes block) {
  const auto entry = unfinished_.find(answer.gather);
  if (entry == unfinished_.end()) return;
  Sums& sums = entry->second;
  const Chain& chain = sums.order.chain;
  if (answer.index >= chain.terms.size()) return;
  const Term& term = chain.terms[answer.index];
  if (block.size() != chain.size) {
    send_(chain.requester, BrokenChain{chain.task, term.seat}, {});
    unfinished_.erase(entry);
    return;
  }
  if (sums.p.empty()) {
    sums.q = blocks_.take(chain.size);
    multiply(sums.q, term.weight, block);
    sums.p = std::move(block);
  } else {
    add_to_parities(sums.p, sums.q, term.weight, block);
    blocks_.give_back(std::move(block));
  }
  if (--sums.missing == 0) finish(std::move(unfinished_.extract(entry).mapped()));
}

// If no lane has changed, the Chain goes back with no payload, which stands for zeros.
void Gatherer::finish(Sums sums) {
  Chain& chain = sums.order.chain;
  if (sums.p.empty()) {
    sums.p = blocks_.take(chain.size);
    std::ranges::fill(sums.p, std::byte{0});
  }
  const bool is_kept = keep_(sums.order, sums.p);
  blocks_.give_back(std::move(sums.p));
  const NodeId requester = chain.requester;
  if (!is_kept) return send_(requester, BrokenChain{chain.task, self_}, {});
  chain.terms.clear();
  send_(requester, std::move(chain), std::move(sums.q));
}

void Gatherer::drop_obsolete(const Watermarks& watermarks) {
  std::erase_if(unfinished_, [&](const auto& entry) {
    return watermarks.is_obsolete(entry.second.order.chain.layout);
  });
}

}  // namespace tocsin::store
