// Context ids that all members of an intracommunicator hold in advance, for the communicators that
// they will make from it. With one in hand, a duplicate takes a barrier and no word to an agent.
//
// To the agents a spare id is a group of all the members like any other: it is allocated while each
// has a creation open, and is reclaimed once each has released it.
#pragma once

#include <cstddef>
#include <vector>

#include "messaging/engine/engine.hpp"

namespace tocsin::messaging {

class Communicator;

class SpareContextIds {
 public:
  static constexpr std::size_t batch_max = 32;

  explicit SpareContextIds(Engine& engine) : engine_(engine) {}
  SpareContextIds(const SpareContextIds&) = delete;
  SpareContextIds& operator=(const SpareContextIds&) = delete;
  ~SpareContextIds() { std::ignore = take(ids_.size(), ids_.size()); }

  // Counts a creation, and returns whether there have been enough for spare ids to pay.
  [[nodiscard]] bool count_creation() { return ++creations_ > creations_without_spares; }
  // After a creation that spare ids could not serve.
  void start_counting_again() { creations_ = 0; }

  [[nodiscard]] std::size_t size() const { return ids_.size(); }
  // A collective on `comm`, which owns this. Even on success it may add no id. It can fail at some
  // members only, but then so does every later collective on `comm`, at all of them.
  [[nodiscard]] Status refill(Communicator& comm);
  // Removes the next `count` ids, and releases all but the one at `own`, which the caller's new
  // context must release. Returns that one, unless `own` is `count`.
  [[nodiscard]] std::optional<ContextId> take(std::size_t count, std::size_t own);

 private:
  static constexpr std::size_t creations_without_spares = 8;

  Engine& engine_;
  std::size_t creations_ = 0;
  std::vector<ContextId> ids_;  // The same at every member. The last is next.
};

}  // namespace tocsin::messaging
