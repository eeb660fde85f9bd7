#pragma once

#include <sys/types.h>

#include <cstdint>
#include <memory>
#include <optional>
#include <string>

#include "base/descriptor.hpp"
#include "board/agent_client.hpp"
#include "messaging/io/held_folder.hpp"
#include "messaging/io/range_lock.hpp"

namespace tocsin::io {

// The file pointer that all ranks share. It lives in a small hidden file, so moving it needs no
// other rank to be in MPI. Unless `create_file` is called, the first rank that moves the pointer
// creates that file. Ranks that share no folder for it keep the pointer in rank 0's memory instead.
class SharedPointer {
 public:
  SharedPointer() = default;
  // `data` is the open file, and `home` the name of it beside which the hidden one lies.
  SharedPointer(board::AgentClient& agent, Locks& locks, int data, std::string home,
                std::uint64_t nonce);

  // Creates the hidden file now. Returns an errno value.
  [[nodiscard]] int create_file();
  // Every rank calls this with the result of one rank's `create_file`. No rank then creates the
  // file: if it is missing, the pointer's value is unknown, and `fetch_add` fails.
  void note_creation(int error) { creation_error_ = error; }
  // Collective, after `create_file` has succeeded. Moves the pointer into memory unless every rank
  // finds that file.
  [[nodiscard]] messaging::Status check_sharing(messaging::Communicator& comm);

  // Every rank calls this with the same value, once all have ended their earlier moves.
  void reset(std::int64_t value) { initial_ = {initial_.epoch + 1, value}; }
  // `Outcome::size` is the value before the addition.
  [[nodiscard]] Outcome fetch_add(std::int64_t amount);
  // This process may be on another host now.
  void on_restored();
  // Somebody may rename the folder while the file is open. Returns whether it was found.
  bool follow_folder();
  // Once all ranks are done with the pointer. At least one has to remove its file.
  void close(bool removes_file);
  // Other ranks may still move the pointer, and would begin anew if its file were gone. So this
  // removes it only if it is the last survivor's call. Else the agent does, when the job ends.
  void abandon(const messaging::Communicator& comm);

 private:
  // A record from before the last `reset` is void, which spares `reset` any access to the file.
  struct Record {
    std::int64_t epoch = 0;
    std::int64_t value = 0;
  };

  [[nodiscard]] std::string path() const;
  void tell_agent();
  // Returns the value before the addition.
  std::int64_t add_to(Record& record, std::int64_t amount) const;
  [[nodiscard]] Outcome fetch_add_in_memory(std::int64_t amount);
  // Notes in the hidden file that this rank is done with it. Returns whether all survivors are.
  [[nodiscard]] bool sign_off(const messaging::Communicator& comm) const;

  board::AgentClient* agent_ = nullptr;  // It removes the file if the job ends first.
  Locks* locks_ = nullptr;
  int data_ = -1;
  std::string home_;
  std::optional<ino_t> folder_;
  std::unique_ptr<HeldFolder> held_folder_;
  std::uint64_t nonce_ = 0;
  std::optional<int> creation_error_;
  Descriptor file_;
  bool is_cached_ = false;  // See client_cache.hpp.
  std::string told_agent_;
  Record initial_;
  std::unique_ptr<Record> served_;  // Only at rank 0.
  Record* at_rank_0_ = nullptr;     // The address of that, if the pointer is in memory.
};

}  // namespace tocsin::io
