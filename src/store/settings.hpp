#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <set>
#include <string>

#include "base/ids.hpp"
#include "base/time.hpp"
#include "protocol/checkpoints/machines.hpp"

namespace tocsin::store {

// Where a node may keep checkpoints.
struct RoomSettings {
  // --checkpoint-memory; the default stands for `auto`. Free memory and the cgroup's limit are
  // heeded in any case.
  std::uint64_t memory_max = UINT64_MAX;
  // --checkpoint-spill: the folder for what does not fit. Empty: find one. "": use none.
  std::optional<std::string> spill_folder;
  std::string root = "/";              // Of /proc and /sys. It is for tests.
  std::uint32_t nodes_on_machine = 1;  // They draw on the same memory.
  // Keeps the redundancy of a node's checkpoints off its own machine.
  checkpoints::Location location;
  std::size_t core_count = 2;  // This node's share of the machine's.
  // A protected job's checkpoint folder. It takes the buffers that have to leave memory if no own
  // disk does, and the shards that a restore has no other room for.
  std::string last_resort_folder;
  std::string drafts;             // This node's subfolder of that, as a relative path.
  Duration move_patience = 2min;  // For a disk that takes no more of a buffer.
  bool has_brake = true;          // See board/brake.hpp.
};

// The job on whose behalf a node holds a checkpoint folder.
struct FolderUser {
  JobId job{};
  // A path through a descriptor, if the launcher has opened and checked the folder already.
  std::string checked_folder;
  // Called once this node holds the folder, before anything is read or written there. It returns
  // why the job may not use it after all, or nothing. It blocks, on any thread, and may throw
  // Error.
  std::function<std::string()> on_held = [] { return std::string(); };
  // Called likewise before each write there.
  std::function<void()> before_write = [] {};
  // Called likewise every few seconds, and when this node lets go of the folder. It must not throw.
  std::function<void(bool is_last)> on_renewal = [](bool) {};
  // Another job holds the folder, so this one must end. May be called on any thread.
  std::function<void(const std::string& text)> on_refusal = [](const std::string&) {};
  // Tells the job's other nodes of lock files that are held here, and returns those that any node
  // has told of. May be called on any thread.
  std::function<std::set<std::string>(const std::set<std::string>& held)> pool_held_locks =
      [](const std::set<std::string>& held) { return held; };
  // Where this node listens. It goes into its lock, for another job's `is_listening`.
  std::string endpoint;
  // Whether a process of another job is at such an endpoint. It blocks, on any thread.
  std::function<bool(const std::string& endpoint)> is_listening;
};

}  // namespace tocsin::store
