// The rank's side of a loan of its memory (base/loan_format.hpp).
#pragma once

#include "base/loan_format.hpp"
#include "snapshot/image/draft.hpp"
#include "snapshot/image/thread_state.hpp"

namespace tocsin::image {

// The store reads lent pages several times, and must find the same bytes each time. So the few
// pages that change even in a parked process are not lent: the stacks on which its threads wait,
// and the words that the kernel writes when a thread is scheduled or dies. Pages that the kernel
// might reclaim, after MADV_FREE, are first made the process's own again.
//
// Shared memory is lent only if every process that can write to it is parked too. None of those
// runs again before the loan ends, but the kernel writes to the robust mutexes of one that dies.
class Lender {
 public:
  // `draft` must be complete. `saver` is the calling thread, and leads the list of all threads.
  Lender(const Draft& draft, const Thread& saver);
  Lender(const Lender&) = delete;
  // Ends the keeper.
  ~Lender();

  // The first pages of `run`, of which either all can be lent or none.
  struct Piece {
    Range range;
    bool can_be_lent = false;
  };
  [[nodiscard]] Piece first_piece_of(const Region& region, Range run) const;
  // Lends a piece that can be. Call it in order of offset.
  void lend(const LentRun& run);

  // Starts the keeper, and sends the LoanOffer. If that fails, the store finds out.
  void offer(int socket);

 private:
  void exclude_pages_of(const Thread& thread);
  void exclude(Range range);
  // Returns the id of its lasting thread, or minus an error number.
  [[nodiscard]] pid_t start_keeper();
  static int set_up_keeper(void* lender);
  static int await_end_of_loan(void* lender);

  struct Tables;

  const Draft& draft_;
  Tables* tables_;  // In a mapping that is no part of the image. Null if there was no room.
  int socket_ = -1;
  pid_t keeper_ = 0;
};

}  // namespace tocsin::image
