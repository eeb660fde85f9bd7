// The store's side of the loans of ranks' memory (base/loan_format.hpp).
#pragma once

#include <atomic>
#include <functional>
#include <list>
#include <memory>
#include <span>
#include <vector>

#include "base/event_loop.hpp"
#include "base/loan_format.hpp"
#include "store/requests.hpp"

namespace tocsin::store {

// An image most of whose bytes are still in its parked rank. Destroying it ends the keeper.
class Loan {
 public:
  Loan(Descriptor file, Descriptor socket) : file_(std::move(file)), socket_(std::move(socket)) {}
  Loan(const Loan&) = delete;
  Loan& operator=(const Loan&) = delete;
  ~Loan() { end_keeper(); }

  // Call it once the rank has written its image. Throws Error if this host cannot lend memory at
  // all. If the rank or the keeper has only been killed, it is `read` that fails.
  void accept();
  // Reads a part of the image, on any thread. Returns false if the keeper is gone.
  [[nodiscard]] bool read(std::uint64_t offset, std::span<std::byte> bytes) const;
  // For bytes that turn out to have changed. May be called on any thread.
  void end_keeper() const;
  [[nodiscard]] bool has_ended() const { return has_ended_; }

 private:
  friend class Keepers;

  [[nodiscard]] bool read_run(const LentRun& run, std::uint64_t offset,
                              std::span<std::byte> bytes) const;

  static inline std::atomic<std::uint64_t> last_number = 0;
  std::uint64_t number_ = ++last_number;
  Descriptor file_;
  Descriptor socket_;
  pid_t keeper_ = 0;
  std::vector<LentRun> runs_;
  std::atomic<bool> has_ended_ = false;
};

// Begins loans, and watches for their keepers to exit.
class Keepers {
 public:
  struct NewLoan {
    std::shared_ptr<Loan> loan;
    Reply reply;  // To the Reserve.
  };

  Keepers(EventLoop& loop, std::function<void()> on_exit)
      : loop_(loop), on_exit_(std::move(on_exit)) {}

  [[nodiscard]] NewLoan begin_loan(std::uint64_t ticket);
  // If so, none holds the memory of a rank that has been killed.
  [[nodiscard]] bool are_all_gone() const { return watchers_.empty(); }

 private:
  EventLoop& loop_;
  std::function<void()> on_exit_;
  std::list<IoWatcher> watchers_;
};

}  // namespace tocsin::store
