#include "store/parity/relay.hpp"

#include <algorithm>

#include "base/copy_bytes.hpp"
#include "base/overloaded.hpp"
#include "store/parity/erasure_code.hpp"

namespace tocsin::store {

void Relay::on_message(NodeId from, PeerMessage message, Bytes payload) {
  const Overloaded visitor{
      [&](Chain& chain) { on_chain(std::move(chain), std::move(payload)); },
      [&](BrokenChain& notice) { chains_.on_broken_chain(notice); },
      [&](Gather& order) { gatherer_.on_gather(std::move(order)); },
      [&](LaneRequest& request) { gatherer_.on_request(from, request); },
      [&](LaneBlock& answer) { gatherer_.on_block(answer, std::move(payload)); },
      [](auto&) {}};
  std::visit(visitor, message);
}

bool Relay::send_first_term(Chain& chain) {
  if (chain.terms.empty() || chain.terms.back().host != self_ || chain.terms.back().weight != 1)
    return false;
  auto stored = holdings_.locate(chain.layout, chain.terms.back(), chain.size);
  if (!stored) return false;
  chain.terms.pop_back();
  pass_on(std::move(chain), std::move(*stored));
  return true;
}

void Relay::pass_on(Chain chain, Payload sum) {
  const NodeId next = chain.terms.empty() ? chain.requester : chain.terms.back().host;
  send_(next, std::move(chain), std::move(sum));
}

void Relay::on_chain(Chain chain, Bytes sum) {
  if (chain.size > block_size || (sum.empty() && send_first_term(chain))) return;
  // How much of `sum` is set. The rest stands for zeros, so the first term can just be copied.
  std::size_t known = sum.size();
  if (sum.size() != chain.size) {
    sum = blocks_.take(chain.size);
    known = 0;
  }
  const auto set_zeros = [&] {
    std::ranges::fill(std::span(sum).subspan(std::exchange(known, sum.size())), std::byte{0});
  };
  for (; !chain.terms.empty() && chain.terms.back().host == self_; chain.terms.pop_back()) {
    const Term& term = chain.terms.back();
    const auto add = [&](std::size_t offset, ByteView piece) {
      if (term.weight == 1 && offset == known) {
        copy_bytes(piece, sum.data() + offset);
        known += piece.size();
      } else {
        set_zeros();
        multiply_add(std::span(sum).subspan(offset), term.weight, piece);
      }
    };
    // Whoever fetches or rebuilds a shard checks all of it, but nobody checks new parity.
    const auto check = chain.is_encoding ? Holdings::Check::if_spilled : Holdings::Check::none;
    if (holdings_.read(chain.layout, term, chain.size, add, check)) continue;
    BrokenChain notice{chain.task, term.seat};
    const Seat* seat = holdings_.find(chain.layout, term.seat);
    if (seat != nullptr && seat->has_damage) notice.gap = chain.offset;
    return send_(chain.requester, notice, {});
  }
  set_zeros();
  if (!chain.terms.empty() || chain.requester != self_)
    return pass_on(std::move(chain), std::move(sum));
  chains_.accept(chain, sum);
  blocks_.give_back(std::move(sum));
}

}  // namespace tocsin::store
