#pragma once

#include <sys/types.h>

#include <cstdint>
#include <optional>
#include <string>

#include "base/descriptor.hpp"
#include "board/agent_client.hpp"
#include "messaging/io/range_lock.hpp"

namespace tocsin::io {

// The file pointer that all ranks share. It lives in a small hidden file, so moving it needs no
// other rank to be in MPI. Unless `create_file` is called, the first rank that moves the pointer
// creates that file.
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
  // leaves that for the agent to remove when the job ends.
  void abandon();

 private:
  // A record from before the last `reset` is void, which spares `reset` any access to the file.
  struct Record {
    std::int64_t epoch = 0;
    std::int64_t value = 0;
  };

  [[nodiscard]] std::string path() const;
  void tell_agent();

  board::AgentClient* agent_ = nullptr;  // It removes the file if the job ends first.
  Locks* locks_ = nullptr;
  int data_ = -1;
  std::string home_;
  std::optional<ino_t> folder_;
  std::uint64_t nonce_ = 0;
  std::optional<int> creation_error_;
  Descriptor file_;
  bool is_cached_ = false;  // See client_cache.hpp.
  std::string told_agent_;
  Record initial_;
};

}  // namespace tocsin::io
