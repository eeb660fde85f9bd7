// The two ends of output forwarding: LineSource splits a pipe into lines, and LineSink writes them.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <mutex>
#include <optional>
#include <string>
#include <string_view>

#include "base/descriptor.hpp"

namespace tocsin::agent {

class LineSink {
 public:
  // With a negative descriptor, it writes nothing.
  explicit LineSink(int descriptor) : descriptor_(descriptor) {}

  // Blocks until `text` is written. If another writer left a line unfinished, ends that line first.
  void write(std::uint64_t writer_id, std::string_view text);
  // `listener` is shown all text, even if the descriptor is negative.
  void listen(std::function<void(std::string_view)> listener) { listener_ = std::move(listener); }
  // A file server may report an error only now.
  void flush(bool is_durable);

  [[nodiscard]] bool broken() const { return broken_; }
  // The errno value of the first failure, after which some text is missing for good.
  [[nodiscard]] int error() const { return error_; }
  [[nodiscard]] std::uint64_t write_count() const { return write_count_; }

 private:
  void write_all(std::string_view text);

  int descriptor_;
  std::function<void(std::string_view)> listener_;
  std::optional<std::uint64_t> writer_in_mid_line_;
  std::uint64_t write_count_ = 0;
  std::uint64_t synced_count_ = 0;
  int error_ = 0;
  bool broken_ = false;
};

// One thread forwards. Another may call the functions that are meant for checkpoints.
class LineSource {
 public:
  // A longer line is passed on in pieces, so that binary output needs no more memory than this.
  static constexpr std::size_t line_size_max = std::size_t{1} << 20;

  // `label` is put before each line.
  LineSource(Descriptor pipe, LineSink& sink, LineSink& copy, std::uint64_t writer_id,
             std::string label = {});

  [[nodiscard]] int pipe() const { return pipe_.get(); }
  [[nodiscard]] bool open() const { return static_cast<bool>(pipe_); }

  // Passes on the whole lines that the pipe holds now, and closes it if either end is gone.
  void forward();
  // Passes on the unfinished last line too.
  void forward_all();
  void close();

  // For a checkpoint: the last line that the child has begun, which only the checkpoint then keeps.
  // If that is longer than `size_max`, it is passed on with the whole lines instead.
  [[nodiscard]] std::string unfinished_line(std::size_t size_max);
  // While the child stays parked at a confirmed checkpoint, not even its end passes that line on.
  void withhold_unfinished(bool withholds);
  // For a restore, before the child prints the rest.
  void continue_line(std::string_view beginning);

 private:
  // False once the pipe has ended. The caller holds the lock.
  bool read();
  void pass_on(bool with_unfinished);
  [[nodiscard]] std::string labelled(std::string_view text);

  Descriptor pipe_;
  LineSink* sink_;
  LineSink* copy_;
  std::uint64_t writer_id_;
  std::string label_;
  bool is_in_mid_line_ = false;  // What was last passed on did not end its line.
  std::mutex mutex_;             // For the pipe and the members below. Never held while writing.
  std::string text_;
  std::size_t ready_size_ = 0;  // Of the part of `text_` that is to be passed on.
  bool withholds_ = false;
};

}  // namespace tocsin::agent
