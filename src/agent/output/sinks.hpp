#pragma once

#include <array>
#include <string>

#include "agent/output/flush.hpp"
#include "agent/output/lines.hpp"
#include "agent/output/output_copy.hpp"
#include "agent/output/transcript.hpp"

namespace tocsin::agent {

// How a node keeps its transcript.
struct StepOutput {
  int folder = -1;  // The checkpoint folder. It stays open.
  std::string transcript_name;
  Duration room_patience{};
  std::function<void()> before_durable_flush;
};

// Where a forwarder writes: two streams, and perhaps a copy of each in a file.
class Sinks {
 public:
  Sinks(int output, int errors);
  Sinks(const Sinks&) = delete;

  [[nodiscard]] LineSink& output() { return output_; }
  [[nodiscard]] LineSink& errors() { return shares_file_ ? output_ : errors_; }
  [[nodiscard]] LineSink& output_copy() { return copies_[0].sink; }
  [[nodiscard]] LineSink& error_copy() { return copies_[1].sink; }
  [[nodiscard]] bool writes_files() const { return writes_files_; }

  void open_copies(const std::string& stem, bool appends);
  // Call it before `open_copies`.
  void open_transcript(StepOutput step);
  // Does nothing without a transcript. It fills in the header's time and size.
  void transcribe(PieceHeader header, std::string_view text);
  void release_copies();
  void flush_through(FlushSocket next) { next_ = std::move(next); }
  void print(std::string_view lines);
  // Says so once, if a write has failed. That a reader has gone is no news to the user.
  void report_failure();
  // If there are copies, only their failures count, and it waits for the streams only with a
  // transcript. Blocks.
  [[nodiscard]] FlushReply flush(FlushRequest request);

 private:
  struct Copy {
    std::string path;
    OutputCopy file;
    int open_error = 0;
    LineSink sink{-1};

    void open(const std::string& name, bool appends, Duration room_patience);
  };

  [[nodiscard]] FlushReply flush_streams(FlushRequest request);
  [[nodiscard]] FlushReply failure_of_streams() const;
  [[nodiscard]] FlushReply failure_of_copies() const;

  LineSink output_;
  LineSink errors_;
  bool shares_file_;
  bool writes_files_;
  std::array<Copy, 3> copies_;  // Of the output, of the errors, and the transcript of both.
  StepOutput step_;
  Descriptor transcript_;
  bool has_reported_ = false;

  FlushSocket next_;  // To the process that reads the streams, if that is one of ours.
  FlushReply next_reply_;
  std::uint64_t flushed_count_ = 0;  // Of the writes that `next_reply_` covers.
  bool has_gap_ = false;             // As the last request said.
};

// Such as "standard output could not be written: No space left on device".
[[nodiscard]] std::string in_words(const FlushReply& failure);

}  // namespace tocsin::agent
