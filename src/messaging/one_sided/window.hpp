#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <span>
#include <utility>
#include <vector>

#include "messaging/engine/send.hpp"
#include "messaging/groups/communicator.hpp"
#include "messaging/one_sided/access.hpp"

namespace tocsin::messaging::one_sided {

enum class LockMode : std::uint8_t { none, shared, exclusive };

// The tags of the messages on a window's private communicator.
enum Tag : int { posted_tag, completed_tag, commands_tag, data_tag, reply_tag };

// The memory that the members of a communicator have exposed to each other, and its locks. The
// caller checks arguments and keeps track of epochs.
//
// A window fails as a whole, and for good, once it is revoked or any member is known to be dead:
// that member may have held a lock, or left an update half done. Every wait then ends with the
// failure, and accesses are dropped. Until its death is known, a member keeps its locks.
class Window {
 public:
  explicit Window(Communicator& comm) : comm_(comm) {}
  Window(const Window&) = delete;
  Window& operator=(const Window&) = delete;
  virtual ~Window() = default;

  // Returns a request that is done once the access's buffers are no longer needed, or null if they
  // are not needed even now. The caller may drop the request.
  virtual std::shared_ptr<Request> start(const Access& access) = 0;

  // Waits until this process's accesses to a rank, or by default to all, are complete there.
  [[nodiscard]] virtual Status flush(int rank = every_rank) = 0;
  // Waits only until their buffers are no longer needed.
  [[nodiscard]] virtual Status flush_local(int rank) = 0;

  [[nodiscard]] virtual Status lock(int rank, LockMode mode) = 0;
  // Releases the lock after the earlier accesses. It takes a `flush` to be sure of that.
  virtual void unlock(int rank, LockMode mode) = 0;
  // Takes a shared lock on every rank.
  [[nodiscard]] virtual Status lock_all() = 0;
  virtual void unlock_all() = 0;

  // For post and complete. Neither waits for the other ranks' matching calls.
  [[nodiscard]] Status notify_post(std::span<const int> origins);
  [[nodiscard]] Status notify_completion(std::span<const int> targets);
  // For start and wait.
  [[nodiscard]] Status await(std::span<const int> ranks, Tag tag);
  // Whether `await` would return at once.
  [[nodiscard]] bool test(std::span<const int> ranks, Tag tag);

  [[nodiscard]] bool has_failed() const { return comm_.revoked() || !comm_.failed().empty(); }
  // Success, or why the window has failed. It first looks for new faults.
  [[nodiscard]] Status health();

  static constexpr int every_rank = -1;

 protected:
  [[nodiscard]] Communicator& comm() const { return comm_; }
  // Makes progress until `condition` holds or the window fails, and returns `health()`.
  [[nodiscard]] Status wait_until(const std::function<bool()>& condition);
  // For calls that need no progress themselves. The program may repeat them until another rank
  // acts, and that rank may need this one's core, or an answer from it.
  void poll_now_and_then();

 private:
  // Gives up every buffer of the program. It is called whenever a failure is about to be reported.
  virtual void abandon(const Status& /*failure*/) {}
  [[nodiscard]] std::vector<Send> send_notices(std::span<const int> ranks, Tag tag);
  template <typename Transfer>
  [[nodiscard]] Status finish(const std::vector<Transfer>& transfers);

  Communicator& comm_;
  std::vector<Send> posts_;  // Of the last post. All have arrived by the end of its epoch.
  unsigned calls_ = 0;
};

}  // namespace tocsin::messaging::one_sided
