#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "messaging/groups/communicator.hpp"
#include "messaging/io/two_phase.hpp"

namespace tocsin::io {

// Divides one collective access into rounds, and tells each aggregator who needs what of its
// window.
class Rounds {
 public:
  struct Length {
    std::int64_t extents = 0;
    std::int64_t bytes = 0;
  };
  // The pieces that one rank has in one aggregator's window.
  struct Share {
    int peer = 0;
    Extents extents;
    Length length;
    std::int64_t position = 0;  // In the rank's data, or among all the shares of an aggregator.
  };

  // Collective. `file_size` limits the extents, for a read.
  Rounds(messaging::Communicator& comm, Buffering buffering, Extents extents,
         std::int64_t file_size = INT64_MAX);

  // Whether aggregators should do the access. All ranks get the same answer.
  [[nodiscard]] bool should_aggregate() const { return should_aggregate_; }
  [[nodiscard]] const Extents& extents() const { return extents_; }

  // Collective. Begins the next round. False if none is left, or communication has failed.
  [[nodiscard]] bool next();
  [[nodiscard]] const messaging::Status& status() const { return status_; }

  // Whether the ranks' pieces overlap so much in this round that some aggregator's copies of them
  // would outgrow its window many times over. Each rank then accesses its own shares itself.
  [[nodiscard]] bool is_direct() const { return is_direct_; }
  // In this round: this rank's shares by aggregator, and, if it is one, its window's by rank.
  [[nodiscard]] std::span<const Share> own() const { return own_; }
  [[nodiscard]] std::span<const Share> served() const { return served_; }
  // The bytes of this rank's data that the rounds so far have covered.
  [[nodiscard]] std::int64_t position() const { return position_; }

 private:
  // What each rank tells all the others.
  struct Summary {
    Extent span;
    std::int64_t size = 0;
    std::int64_t piece_count = 0;  // Negative if the pieces overlap or go backwards.
    std::int64_t file_size = 0;
    Buffering buffering;
  };

  [[nodiscard]] bool pieces_are_small_and_interleave() const;
  void drop_beyond(std::int64_t file_size);
  [[nodiscard]] Share take_before(std::int64_t end);
  void exchange_lengths();
  void exchange_extents();

  messaging::Communicator& comm_;
  Extents extents_;
  std::size_t next_extent_ = 0;
  std::int64_t position_ = 0;
  std::vector<Summary> summaries_;
  std::span<const int> aggregators_;
  std::int64_t window_size_ = 0;
  bool should_aggregate_ = false;
  bool is_direct_ = false;
  messaging::Status status_;
  std::vector<Share> own_;
  std::vector<Share> served_;
};

}  // namespace tocsin::io
