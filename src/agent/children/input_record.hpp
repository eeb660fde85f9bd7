#pragma once

#include <functional>
#include <optional>
#include <string>

#include "agent/children/input_digest.hpp"
#include "agent/context.hpp"
#include "store/disk/disk_thread.hpp"

namespace tocsin::agent {

// Notes in the checkpoint folder what a stream has given to rank 0, in the names of empty files. A
// stream may be slow to begin, so the launcher cannot know that when it makes its own marks. A
// later run compares its input with these (launch/recorded_input.hpp).
class InputRecord {
 public:
  explicit InputRecord(const AgentContext& context) : context_(context) {}

  // For the InputFeed. Empty if the job has no folder.
  [[nodiscard]] std::function<void(InputDigest)> recorder();
  // Only a run that finishes is held to this. A checkpoint from before is good for a longer input.
  void on_closed(InputDigest whole) { whole_ = whole; }
  // For a run that has finished. Returns whether all that is known is on disk. It blocks.
  [[nodiscard]] bool sync() const;

  [[nodiscard]] static std::string name_of(InputDigest digest);
  // Empty for any other file.
  [[nodiscard]] static std::optional<InputDigest> digest_in(const std::string& name);

 private:
  void add(InputDigest given);

  const AgentContext& context_;
  InputDigest latest_;
  std::optional<InputDigest> whole_;
  std::optional<store::DiskThread> thread_;
};

}  // namespace tocsin::agent
