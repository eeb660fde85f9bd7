#pragma once

#include <string>
#include <vector>

#include "messaging/engine/engine.hpp"
#include "store/client.hpp"

namespace tocsin::recovery {

// A rank's connection to its node's checkpoint server. The messaging engine keeps making progress
// while a call waits.
class CheckpointClient {
 public:
  CheckpointClient(messaging::Engine& engine, const std::string& folder);

  [[nodiscard]] const std::string& folder() const { return folder_; }

  // Throws Interrupted if `watched` is revoked or loses a member, since an answer may then never
  // come. `watched` may be null if the server responds without delay.
  store::Reply call(store::Operation operation, const messaging::Context* watched = nullptr);
  [[nodiscard]] std::vector<store::Reply> call_all(std::vector<store::Operation> operations,
                                                   const messaging::Context& watched);
  void send(store::Operation operation) { client_.send(std::move(operation)); }

 private:
  void pause(const messaging::Context* watched, int descriptor);

  messaging::Engine& engine_;
  std::string folder_;  // Absolute, since the program may change its directory.
  store::Client client_;
};

}  // namespace tocsin::recovery
