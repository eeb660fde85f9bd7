#pragma once

#include <cstdint>
#include <map>

#include "client.hpp"

namespace history {

// What a rank checkpoints. Every byte of a block says which era saved it, as which version, and
// under which id. Version numbers are used again after a rollback, as a real program's are.
class State {
 public:
  State(Client& client, int era);

  // Each returns the code of its call, and has revoked the era's communicator if that failed.
  int restore();
  int save();
  int wait(int level);

  // Logs the confirmed versions if they have changed. Returns the version confirmed in memory.
  std::int64_t observe();

 private:
  [[nodiscard]] int size_of(int id) const;
  [[nodiscard]] std::int64_t era_of_contents() const;
  int conclude(int code, std::int64_t version = 0, std::int64_t era = 0);

  Client& client_;
  std::int64_t era_;
  std::int64_t version_ = -1;
  std::pair<std::int64_t, std::int64_t> confirmed_{-1, -1};
  std::map<int, Buffer> blocks_;
};

}  // namespace history
