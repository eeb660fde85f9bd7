// One rank's steps in one collective, recorded before any is executed. Algorithms only build
// schedules, so blocking, nonblocking and failure handling are implemented once for all of them.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <span>
#include <vector>

#include "base/scoped_value.hpp"
#include "messaging/collectives/node_exchange.hpp"
#include "messaging/collectives/scratch.hpp"
#include "messaging/collectives/signature.hpp"
#include "messaging/datatypes/buffer.hpp"
#include "messaging/datatypes/reduction.hpp"

namespace tocsin::messaging::collectives {

// What a transfer carries. MPI demands that the ranks' sizes match, but real programs leave room to
// spare. That is harmless only where no rank cuts up or combines what it receives. Both ends of a
// transfer must name the same fit.
enum class Fit : std::uint8_t {
  exact,   // Both ends have signed the same sizes, and the message fills its room.
  whole,   // One rank's whole block, on its way to its final place. Sizes are not compared.
  pieces,  // As `exact`, even where a nested algorithm takes the pieces for whole blocks.
};

struct Step {
  enum class Kind : std::uint8_t { send, receive, wait, copy, combine, node_exchange };

  Step(Kind its_kind, int its_peer) : kind(its_kind), peer(its_peer) {}

  Kind kind;
  bool among_many = false;  // See `send_among_many`.
  bool allows_spare_room = false;
  int peer;  // An index into the context's members, or else the schedule's exchanges.
  Signature signature;
  ConstBuffer from;
  const void* right = nullptr;  // `from.base` is the left operand.
  Buffer to;
};

// Steps execute in order. A send or receive step only starts the transfer, which completes at the
// next `wait` or at the end. Between two ranks, the n-th send matches the n-th receive.
class Schedule {
 public:
  using Continuation = std::function<void(Schedule&)>;

  void send(int peer, const ConstBuffer& from) {
    keep(*from.type);
    assign(add_transfer(Step::Kind::send, peer).from, from);
  }
  // For one of many concurrent sends. A peer on this node copies the data itself, unless it is
  // short.
  void send_among_many(int peer, const ConstBuffer& from) {
    send(peer, from);
    steps_.back().among_many = true;
  }
  void receive(int peer, const Buffer& to) {
    keep(*to.type);
    assign(add_transfer(Step::Kind::receive, peer).to, to);
  }
  // Applies to the sends, receives and exchanges that are added while the result lives.
  [[nodiscard]] ScopedValue<Fit> carry(Fit fit) { return {fit_, fit_ == Fit::pieces ? fit_ : fit}; }
  [[nodiscard]] Fit fit() const { return fit_; }
  // Before any step is added: the root, and then each size that MPI makes equal at all ranks. Only
  // what has been signed may select an algorithm, or say where a message is cut.
  void sign_root(int root) { exact_ = (whole_ = whole_.with(root)).with(0); }
  void sign_size(std::size_t size) { exact_ = exact_.with(size); }
  void wait() {
    if (!steps_.empty() && steps_.back().kind != Step::Kind::wait) add(Step::Kind::wait);
  }
  void copy(const ConstBuffer& from, const Buffer& to) {
    if (from.size() == 0 || (from.base == to.base && from.type == to.type)) return;
    keep(*from.type);
    keep(*to.type);
    Step& step = add(Step::Kind::copy);
    assign(step.from, from);
    assign(step.to, to);
  }
  // As Reduction::combine, with the reduction given to `reduce_with`.
  void combine(const void* left, const void* right, const Buffer& result) {
    keep(*result.type);
    Step& step = add(Step::Kind::combine);
    step.from.base = left;
    step.right = right;
    assign(step.to, result);
  }
  // Later steps wait for the exchange. Fill in the result before adding another.
  [[nodiscard]] NodeExchange& exchange_within_node(std::size_t longest) {
    add_transfer(Step::Kind::node_exchange, static_cast<int>(exchanges_.size()));
    NodeExchange& exchange = exchanges_.emplace_back();
    exchange.longest = longest;
    exchange.allows_spare_room = fit_ == Fit::whole;
    return exchange;
  }
  // For steps that depend on received data: `continuation` adds them once all earlier steps have
  // completed.
  void then(Continuation continuation) { continuation_ = std::move(continuation); }

  void reduce_with(Reduction reduction) { reduction_ = std::move(reduction); }
  [[nodiscard]] const Reduction& reduction() const { return reduction_; }

  void assume(const Sharing& sharing) { sharing_ = sharing; }
  [[nodiscard]] const Sharing& sharing() const { return sharing_; }

  // Memory that lasts until `clear`.
  [[nodiscard]] std::span<std::byte> scratch_span(std::size_t size) {
    return {scratch_.take(size), size};
  }
  [[nodiscard]] Buffer scratch_bytes(std::size_t size) {
    return writable_buffer_of(scratch_span(size));
  }
  template <typename Item>
  [[nodiscard]] std::span<Item> scratch_array(int count, const Item& value = {}) {
    auto* items = reinterpret_cast<Item*>(scratch_.take(count * sizeof(Item)));
    return {items, std::uninitialized_fill_n(items, count, value)};
  }
  [[nodiscard]] Buffer scratch_like(ConstBuffer model);
  // Keeps a datatype alive until `clear`. Steps do so themselves; call this for the types that a
  // continuation will use.
  void keep(const Datatype& type) {
    if (!type.name() && (types_.empty() || types_.back().get() != &type)) {
      types_.push_back(type.share());
    }
  }

  [[nodiscard]] std::span<const Step> steps() const { return steps_; }
  [[nodiscard]] const NodeExchange& exchange_of(const Step& step) const {
    return exchanges_[step.peer];
  }
  // Runs the continuation, which adds steps. Returns false if there is none.
  [[nodiscard]] bool extend();
  // Keeps its memory, so that the next collective allocates nothing.
  void clear();

 private:
  // Steps are filled in place, field by field. Copying a whole struct that was just written in
  // parts defeats store-to-load forwarding.
  Step& add(Step::Kind kind, int peer = 0) { return steps_.emplace_back(kind, peer); }
  Step& add_transfer(Step::Kind kind, int peer) {
    Step& step = add(kind, peer);
    step.allows_spare_room = fit_ == Fit::whole;
    step.signature = fit_ == Fit::whole ? whole_ : exact_;
    return step;
  }
  template <typename Memory>
  static void assign(TypedMemory<Memory>& to, const TypedMemory<Memory>& from) {
    to.base = from.base;
    to.count = from.count;
    to.type = from.type;
  }

  std::vector<Step> steps_;
  std::vector<NodeExchange> exchanges_;
  std::vector<DatatypeRef> types_;
  Reduction reduction_;
  Sharing sharing_;
  Fit fit_ = Fit::exact;
  Signature whole_;  // For the transfers of each fit.
  Signature exact_ = whole_.with(0);
  Continuation continuation_;
  Scratch scratch_;
};

}  // namespace tocsin::messaging::collectives
