#pragma once

#include <map>
#include <memory>
#include <optional>
#include <unordered_map>

#include "messaging/engine/progress_thread.hpp"
#include "messaging/one_sided/command_server.hpp"
#include "messaging/one_sided/command_stream.hpp"

namespace tocsin::messaging::one_sided {

// A window whose memory is private to each member. The target carries out other members' accesses
// for them (command.hpp), on the ProgressThread if the program is computing. State is kept only for
// the members that this one has dealt with.
class MessageWindow final : public Window, private Observer {
 public:
  // A member that no other accesses needs no thread.
  explicit MessageWindow(Communicator& comm, bool is_target = true);

  std::shared_ptr<Request> start(const Access& access) override;
  Status flush(int rank) override;
  Status flush_local(int rank) override;
  Status lock(int rank, LockMode mode) override;
  void unlock(int rank, LockMode mode) override;
  // Another rank's lock is taken before the first access to it, as MPI allows. So an epoch opens no
  // link that it does not use.
  Status lock_all() override;
  void unlock_all() override;

 private:
  void advance() override;
  [[nodiscard]] bool advances_in_background() const override { return true; }
  void abandon(const Status& failure) override;

  // Marks the stream as busy.
  [[nodiscard]] CommandStream& stream_to(int rank);
  [[nodiscard]] CommandStream::Number request_lock(int rank, LockMode mode);
  [[nodiscard]] Status lock_before_access(int rank);
  [[nodiscard]] Status complete(int rank, bool at_target);
  // Returns whether it carried out any command.
  bool serve();

  std::optional<ProgressThread::Demand> progress_thread_;
  ReaderWriterLock own_lock_;
  std::unordered_map<int, CommandStream> streams_;  // By target.
  std::unordered_map<int, CommandServer> servers_;  // By origin.
  IntrusiveList<CommandStream> busy_streams_;
  IntrusiveList<CommandServer> busy_servers_;  // Oldest first.
  // Between `lock_all` and `unlock_all`: the command that locks each rank accessed so far.
  std::optional<std::map<int, CommandStream::Number>> lazy_locks_;
};

}  // namespace tocsin::messaging::one_sided
