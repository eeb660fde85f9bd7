// The two ends of output forwarding: LineSource splits a pipe into lines, and LineSink writes them.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <mutex>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "agent/output/stream_copy.hpp"
#include "base/descriptor.hpp"
#include "base/time.hpp"

namespace tocsin::agent {

class LineSink {
 public:
  // With a negative descriptor, it writes nothing. It waits `room_patience` for a full disk.
  explicit LineSink(int descriptor, Duration room_patience = {})
      : descriptor_(descriptor),
        room_patience_(room_patience),
        stream_copy_(StreamCopy::of(descriptor)) {}

  // Blocks until `text` is written. If another writer left a line unfinished, ends that line first.
  void write(std::uint64_t writer_id, std::string_view text);
  // A file server may report an error only now.
  void flush(bool is_durable);

  [[nodiscard]] bool broken() const { return broken_; }
  // The errno value of the first failure, after which some text is missing for good.
  [[nodiscard]] int error() const { return error_; }
  [[nodiscard]] std::uint64_t write_count() const { return write_count_; }

 private:
  void write_all(std::string_view text);

  int descriptor_;
  Duration room_patience_;
  std::shared_ptr<StreamCopy> stream_copy_;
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

  // Is shown all text that is passed on, with the stamp that the source had when it was printed.
  using Listener = std::function<void(std::uint64_t stamp, std::string_view text)>;

  // `label` is put before each line.
  LineSource(Descriptor pipe, LineSink& sink, LineSink& copy, std::uint64_t writer_id,
             std::string label = {}, Listener listener = {});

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
  // For all text but the whole lines that have been read so far. See PieceHeader.
  void set_stamp(std::uint64_t stamp);
  // While the child stays parked at a confirmed checkpoint, not even its end passes that line on.
  void withhold_unfinished(bool withholds);
  // For a restore, before the child prints the rest.
  void continue_line(std::string_view beginning);

 private:
  // False once the pipe has ended. The caller holds the lock.
  bool read();
  void stamp_ready_text();  // Likewise.
  void pass_on(bool with_unfinished);
  [[nodiscard]] std::string labelled(std::string_view text);

  Descriptor pipe_;
  LineSink* sink_;
  LineSink* copy_;
  std::uint64_t writer_id_;
  std::string label_;
  Listener listener_;
  bool is_in_mid_line_ = false;  // What was last passed on did not end its line.
  std::mutex mutex_;             // For the pipe and the members below. Never held while writing.
  std::string text_;
  std::size_t ready_size_ = 0;  // Of the part of `text_` that is to be passed on.
  bool withholds_ = false;
  std::uint64_t stamp_ = 0;
  // What is to be passed on before `text_`, each with its stamp.
  std::vector<std::pair<std::uint64_t, std::string>> stamped_;
};

}  // namespace tocsin::agent
