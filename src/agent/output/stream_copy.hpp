#pragma once

#include <memory>
#include <mutex>
#include <string>
#include <string_view>

#include "base/descriptor.hpp"

namespace tocsin::agent {

// A file in the checkpoint folder that gets all that mpiexec writes to one of its own streams, just
// before the stream does (launch/steps/delivery.hpp).
//
// A job goes on while that folder's disk is full or stalled, so the text then waits in memory. The
// file has the sticky bit while it lacks some that the disk has refused.
class StreamCopy : public std::enable_shared_from_this<StreamCopy> {
 public:
  // For mpiexec, before it forks or starts a thread. With `stops_at_gap`, the stream gets nothing
  // after a write that has failed, and so always holds a prefix of the copy.
  static void keep(int stream, const Descriptor& file, bool stops_at_gap);
  // Null unless `descriptor` leads to such a stream.
  [[nodiscard]] static std::shared_ptr<StreamCopy> of(int descriptor);

  void add(std::string_view text, bool is_durable = false);
  [[nodiscard]] bool stops_at_gap() const { return stops_at_gap_; }

 private:
  void write_backlog(bool is_durable);

  // With O_PATH. To close any other descriptor would wait for a stalled file server, so only the
  // writing thread has one, in a table of its own.
  Descriptor handle_;
  bool stops_at_gap_ = false;
  bool has_marked_ = false;  // It is this process that has set the sticky bit.
  std::mutex mutex_;         // For the members below. Never held while writing.
  std::string backlog_;
  bool is_writing_ = false;
  bool has_overflowed_ = false;
};

}  // namespace tocsin::agent
