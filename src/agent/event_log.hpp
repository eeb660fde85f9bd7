#pragma once

#include <condition_variable>
#include <cstdint>
#include <mutex>
#include <optional>
#include <string>
#include <thread>
#include <vector>

#include "base/descriptor.hpp"
#include "base/event.hpp"
#include "base/ids.hpp"
#include "base/time.hpp"

namespace tocsin::agent {

// Adds the details by which every event names a process.
void describe(ProcessId process, std::optional<std::uint32_t> rank, Event& event);

// The --events file, described in docs/events.md. Lines are formatted and written by a thread of
// its own, so a slow disk never holds up the caller. Each write holds whole lines and appends, so
// the nodes of one machine can share a file.
class EventLog {
 public:
  // With an empty path, nothing is kept.
  EventLog(const std::string& path, NodeId node);
  // Writes what is still queued.
  ~EventLog();

  // May be called from any thread.
  void record(Event event, std::int64_t time_ns = wall_clock_ns());

 private:
  struct Entry {
    std::int64_t time_ns = 0;
    Event event;
  };

  void write_until_closed();
  void write(const std::vector<Entry>& entries) const;

  Descriptor file_;
  NodeId node_;

  std::mutex mutex_;
  std::condition_variable changed_;
  std::vector<Entry> queue_;
  std::int64_t dropped_ = 0;
  bool closing_ = false;
  std::thread writer_;
};

}  // namespace tocsin::agent
