#include "agent/output/sinks.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <system_error>

#include "base/own_entry.hpp"
#include "base/time.hpp"

namespace tocsin::agent {
namespace {

constexpr std::uint64_t own_writer_id = 0;

bool same_file(int first, int second) {
  struct stat one {};
  struct stat other {};
  return ::fstat(first, &one) == 0 && ::fstat(second, &other) == 0 && one.st_dev == other.st_dev &&
         one.st_ino == other.st_ino;
}

bool is_file(int descriptor) {
  struct stat status {};
  return ::fstat(descriptor, &status) == 0 && S_ISREG(status.st_mode);
}

}  // namespace

Sinks::Sinks(int output, int errors)
    : output_(output),
      errors_(errors),
      shares_file_(same_file(output, errors)),
      writes_files_(is_file(output) || is_file(errors)) {}

void Sinks::Copy::open(const std::string& name, bool appends, Duration room_patience) {
  path = name;
  open_error = file.open(path, appends) ? 0 : errno;
  sink = LineSink(file.descriptor(), room_patience);
}

void Sinks::open_copies(const std::string& stem, bool appends) {
  writes_files_ = true;
  copies_[0].open(stem + ".out", appends, step_.room_patience);
  copies_[1].open(stem + ".err", appends, step_.room_patience);
}

void Sinks::open_transcript(StepOutput step) {
  writes_files_ = true;
  step_ = std::move(step);
  transcript_ = open_own_entry(step_.folder, step_.transcript_name, O_WRONLY | O_CREAT | O_EXCL);
  Copy& copy = copies_[2];
  copy.open_error = transcript_ ? 0 : errno;
  copy.path = "the copy of the output in the --checkpoint-dir";
  copy.sink = LineSink(transcript_.get(), step_.room_patience);
  copy.sink.write(own_writer_id, transcript_magic);
  ::fsync(step_.folder);
}

void Sinks::transcribe(PieceHeader header, std::string_view text) {
  // Nothing could be read behind a piece that is cut short.
  if (!transcript_ || copies_[2].sink.error() != 0) return;
  header.time_ns = wall_clock_ns();
  header.size = text.size();
  std::string piece(reinterpret_cast<const char*>(&header), sizeof header);
  copies_[2].sink.write(own_writer_id, piece.append(text));
}

void Sinks::release_copies() {
  for (const Copy& copy : copies_) copy.file.release();
}

void Sinks::print(std::string_view lines) {
  error_copy().write(own_writer_id, lines);
  errors().write(own_writer_id, lines);
}

void Sinks::report_failure() {
  if (has_reported_) return;
  FlushReply failure = failure_of_copies();
  if (failure.error == 0) failure = failure_of_streams();
  if (failure.error == 0 || failure.error == EPIPE) return;
  has_reported_ = true;
  print(fmt::format("mpiexec: {}\n", in_words(failure)));
}

FlushReply Sinks::flush(FlushRequest request) {
  if (request.is_durable && step_.before_durable_flush) step_.before_durable_flush();
  for (Copy& copy : copies_) copy.sink.flush(request.is_durable);
  if (FlushReply failure = failure_of_copies(); failure.error != 0) return failure;
  if (copies_[0].path.empty()) return flush_streams(request);
  // The launcher makes up from the transcripts for what its streams lack, but has to know of a gap.
  return {.is_unconfirmed = transcript_ && flush_streams(request).is_unconfirmed};
}

FlushReply Sinks::flush_streams(FlushRequest request) {
  output_.flush(request.is_durable);
  errors_.flush(request.is_durable);
  const std::uint64_t count = output_.write_count() + errors_.write_count();
  const bool is_news = std::exchange(has_gap_, request.has_gap) != request.has_gap;
  if (next_ &&
      (std::exchange(flushed_count_, count) != count || next_reply_.is_unconfirmed || is_news)) {
    next_.send(request);
    next_reply_ = next_.receive<FlushReply>().value_or(FlushReply{.is_unconfirmed = true});
  }
  const FlushReply own = failure_of_streams();
  return own.error != 0 && next_reply_.error == 0 ? own : next_reply_;
}

FlushReply Sinks::failure_of_streams() const {
  if (output_.error() != 0) return {output_.error(), "standard output"};
  return {errors_.error(), "standard error"};
}

FlushReply Sinks::failure_of_copies() const {
  for (const Copy& copy : copies_) {
    const int error = copy.open_error != 0 ? copy.open_error : copy.sink.error();
    if (error != 0) return {error, copy.path};
  }
  return {};
}

std::string in_words(const FlushReply& failure) {
  return fmt::format("{} could not be written: {}", failure.target,
                     std::generic_category().message(failure.error));
}

}  // namespace tocsin::agent
