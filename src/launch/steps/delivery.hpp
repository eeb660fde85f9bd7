// Makes mpiexec's streams hold a stored run's output once, however often the run has been stopped
// and its script has begun again. It is the same for every way of launching.
//
// For each stream the checkpoint folder has a *part*: where the run began in that file, and a copy
// of all that it has written there (agent/output/stream_copy.hpp). When the run ends the part is
// complete, and each skip gives those very bytes again.
//
//   The stream is      A resume or a skip           At the end of a step
//   a file             mends it (mending.hpp)       It is mended to what no rollback has voided,
//                                                   and loses Tocsin's own lines.
//   a pipe             prints everything            If that differs, the step stops with 85.
//   a log              mends it, and never cuts it  It gets the lines that it lacks.
//   a file from 3 on   mends it, and never cuts it  The ranks have written it, so it is copied.
//
// A log is a pipe that has standard error, and what the script itself was started with, unless that
// is a file for standard output alone. A run that is no step treats its files as logs, and prints
// nothing again to a pipe or to a new file. Only with --requeue does it have transcripts.
//
// Two kinds of file are filled again only if they are provably as the run had found them: one that
// it has rewritten, as by `sed -i`, and one that it has written only by name, such as a locked one.
#pragma once

#include "launch/options.hpp"
#include "launch/steps/record.hpp"
#include "launch/steps/transcripts.hpp"

namespace tocsin::launch {

// What a step's neighbours have done to the files that it prints to, by their paths.
struct OtherUses {
  // In this run of the script, earlier steps have written all from that offset on.
  std::map<std::string, std::uint64_t> written_from;
  // A later step has changed the file to that. An empty digest stands for anything.
  std::multimap<std::string, Digest> changed_to;
};

// What the last job of a run has done with a regular file that mpiexec was started with.
struct FileUse {
  static constexpr std::string_view magic = "TocsUse1";
  static constexpr std::string_view prefix = ".tocsin-printed-use.";

  std::int64_t from = 0;  // The descriptor's offset before and after.
  std::int64_t to = 0;
  std::int64_t growth = 0;
  std::string rewritten;  // Its path, if it no longer begins as it did. The copy is then of all.

  static auto fields(auto& self) {
    return std::tie(self.from, self.to, self.growth, self.rewritten);
  }
};

// Its members throw Error.
class Delivery {
 public:
  Delivery(const RunOptions& options, OtherUses uses);

  // For a run that has ended. It returns the status of a command whose reader has gone, or else 0.
  [[nodiscard]] int repeat();
  // Before a job starts or resumes. It tells `options` what the streams have got.
  void begin(RunOptions& options);
  // After that job. `has_ended` says that the program has succeeded or has failed by itself.
  // Returns the status that mpiexec is to give in place of `status`.
  [[nodiscard]] int end(int status, bool has_ended);

  // False if a message would leave standard error unlike the run has left it.
  [[nodiscard]] bool may_print_notice() const;
  [[nodiscard]] const std::vector<Visit::Write>& writes() const { return writes_; }
  [[nodiscard]] std::vector<StepRecord::Captured> captured() const;

 private:
  struct Part {
    static constexpr std::string_view magic = "TocsPrt1";
    enum class State : std::uint8_t { in_job, stopped, complete };

    Digest before;  // All that preceded it in the file.
    State state = State::in_job;
    std::uint64_t left_size = 0;  // Of the file, when the last job had ended.
    std::int64_t left_ns = 0;

    static auto fields(auto& self) {
      return std::tie(self.before, self.state, self.left_size, self.left_ns);
    }
  };

  struct Stream {
    int number = 0;
    Transcripts::Sources sources = 0;  // Zero for descriptors from 3 on.
    std::string path;                  // Empty for a pipe.
    bool appends = false;
    bool is_scripts = false;
    bool is_log = false;
    std::string key;  // Ends the names of its part and its copy.
    std::optional<Part> part;
    bool is_refilled = false;  // This mpiexec has printed the part again.
    bool is_exact = false;     // The part holds what it was last mended to, and nothing else.

    [[nodiscard]] std::uint64_t position() const;
    [[nodiscard]] MappedText contents() const;
    [[nodiscard]] Descriptor replacement() const;
    [[nodiscard]] std::string describe() const;
  };

  void add_stream(int number, Transcripts::Sources sources);
  [[nodiscard]] std::optional<Part> read_old_part(const Stream& stream) const;
  [[nodiscard]] MappedText copy_of(const Stream& stream) const;
  [[nodiscard]] MappedText print_out(const Stream& stream, const Transcripts& transcripts) const;
  [[nodiscard]] MappedText earlier_output(const Stream& stream,
                                          const Transcripts& transcripts) const;
  [[nodiscard]] bool is_due(const Stream& stream, const Transcripts& transcripts) const;
  void check_no_gap(Stream& stream) const;
  [[nodiscard]] bool is_left_to_later_step(const Stream& stream, std::string_view wanted) const;
  [[nodiscard]] std::string name_of_use(int number) const;
  [[nodiscard]] bool settle_without_mending(Stream& stream, std::string_view wanted);
  void forget_lost_part(Stream& stream) const;
  void mend(Stream& stream, std::string_view wanted);
  void give_back(Stream& stream, const Transcripts& transcripts);
  void print(const Stream& stream, std::string_view text);
  void add_to_copy(const Stream& stream, std::string_view lines) const;
  [[nodiscard]] bool complete(Stream& stream, const Transcripts& transcripts);
  void copy_part(const Stream& stream);
  void replace_copy(const Stream& stream, const Transcripts& transcripts) const;
  void leave(Stream& stream, Part::State state) const;
  void save(Stream& stream, Part::State state) const;

  const RunOptions& options_;
  OtherUses uses_;
  std::optional<OwnFolder> folder_;
  std::vector<Stream> streams_;
  std::map<int, FileUse> files_;  // By their descriptors, for this job.
  std::vector<Visit::Write> writes_;
  bool is_new_launcher_ = false;  // The folder has no part of any stream.
  bool has_lost_reader_ = false;
};

// For the launcher of a step, if some host's output may not have reached it.
void note_gap_in_output(const RunOptions& options);

}  // namespace tocsin::launch
