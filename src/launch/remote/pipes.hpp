// The two ends of a pipe, for a loop that must never wait on either. SIGPIPE must be ignored.
#pragma once

#include <functional>
#include <string>
#include <string_view>

#include "base/event_loop.hpp"

namespace tocsin::launch {

class PipeReader {
 public:
  using Handler = std::function<void(std::string_view text)>;

  PipeReader(EventLoop& loop, Descriptor pipe, Handler handler);
  PipeReader(const PipeReader&) = delete;

  [[nodiscard]] bool has_ended() const { return !pipe_; }

  // While paused, nothing is read, so the writer eventually blocks.
  void pause(bool paused);
  // Reads all that the pipe holds now, even while paused.
  void catch_up();
  // Reads what is available, and closes the pipe.
  void finish();

 private:
  bool read();

  EventLoop& loop_;
  Descriptor pipe_;
  Handler handler_;
  IoWatcher watch_;
};

class PipeWriter {
 public:
  PipeWriter(EventLoop& loop, Descriptor pipe);
  PipeWriter(const PipeWriter&) = delete;

  // Once the pipe is closed, at either end, this does nothing.
  void write(std::string_view text);
  void close();

  [[nodiscard]] bool is_closed() const { return !pipe_; }
  [[nodiscard]] bool is_drained() const { return backlog_.empty(); }
  [[nodiscard]] std::size_t backlog_size() const { return backlog_.size(); }

 private:
  void flush();

  EventLoop& loop_;
  Descriptor pipe_;
  std::string backlog_;
  IoWatcher watch_;
};

}  // namespace tocsin::launch
