// One rank's part in one collective, written down before any of it is done. An algorithm only fills
// a schedule, so blocking, nonblocking and failing are the same for all, and are written once.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <span>
#include <vector>

#include "messaging/collectives/scratch.hpp"
#include "messaging/datatypes/buffer.hpp"
#include "messaging/datatypes/reduction.hpp"

namespace tocsin::messaging::collectives {

class Pool;

struct Step {
  enum class Kind : std::uint8_t { send, receive, wait, copy, combine, pool, share };

  Kind kind;
  bool lent = false;  // Of a send.
  int peer = 0;       // A place in the context's members.
  ConstBuffer from;
  const void* right = nullptr;  // `from.base` is the left operand.
  Buffer to;
};

// Steps are taken in order. A send or receive only begins there; it is over at the next `wait`, or
// at the end. Between two ranks, the n-th send meets the n-th receive.
class Schedule {
 public:
  using Sequel = std::function<void(Schedule&)>;

  void send(int peer, ConstBuffer from) {
    keep(*from.type);
    steps_.push_back({.kind = Step::Kind::send, .peer = peer, .from = from});
  }
  // A send that waits for its receive, so that a peer on this node can copy it once and not twice.
  void lend(int peer, ConstBuffer from) {
    send(peer, from);
    steps_.back().lent = true;
  }
  void receive(int peer, Buffer to) {
    keep(*to.type);
    steps_.push_back({.kind = Step::Kind::receive, .peer = peer, .to = to});
  }
  void wait() {
    if (!steps_.empty() && steps_.back().kind != Step::Kind::wait) {
      steps_.push_back({.kind = Step::Kind::wait});
    }
  }
  void copy(ConstBuffer from, Buffer to);
  // As Reduction::combine, with the reduction given to `reduce_with`.
  void combine(const void* left, const void* right, Buffer result) {
    keep(*result.type);
    steps_.push_back({.kind = Step::Kind::combine, .from = {left}, .right = right, .to = result});
  }
  // Pool::combine and Pool::share. They hold up the steps that follow.
  void combine_in_pool(const void* input, Buffer result) {
    steps_.push_back({.kind = Step::Kind::pool, .from = {input}, .to = result});
  }
  void share_from_pool(Buffer result) {
    steps_.push_back({.kind = Step::Kind::share, .to = result});
  }
  // For steps that depend on what was received: `sequel` adds them when all the others are over.
  void then(Sequel sequel) { sequel_ = std::move(sequel); }

  void reduce_with(Reduction reduction) { reduction_ = std::move(reduction); }
  [[nodiscard]] const Reduction& reduction() const { return reduction_; }

  // Null unless the collective may use one.
  void offer(Pool* pool) { pool_ = pool; }
  [[nodiscard]] Pool* pool() const { return pool_; }

  // Memory that lasts until `clear`.
  [[nodiscard]] Buffer scratch_bytes(std::size_t size);
  [[nodiscard]] Buffer scratch_like(ConstBuffer model);
  // Keeps a type alive until `clear`. Steps do this for their own; a sequel may need it.
  void keep(const Datatype& type) {
    if (!type.name() && (types_.empty() || types_.back().get() != &type)) {
      types_.push_back(type.share());
    }
  }

  [[nodiscard]] std::span<const Step> steps() const { return steps_; }
  // Adds the sequel's steps, if there is one.
  [[nodiscard]] bool extend();
  // Keeps its memory, so that the next collective allocates nothing.
  void clear();

 private:
  std::vector<Step> steps_;
  std::vector<DatatypeRef> types_;
  Reduction reduction_;
  Pool* pool_ = nullptr;
  Sequel sequel_;
  Scratch scratch_;
};

}  // namespace tocsin::messaging::collectives
