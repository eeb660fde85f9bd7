// Keeps a job's standard input, so that rank 0 can read it again after a rollback or a restart, and
// so that its replacement can.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <string>

#include "agent/children/inherited_name.hpp"
#include "agent/children/input_digest.hpp"
#include "agent/children/input_end.hpp"
#include "base/descriptor.hpp"
#include "base/pipe.hpp"
#include "snapshot/image/file_edition.hpp"

namespace tocsin::agent {

// A machine's agents inherit one from their supervisor, since rank 0 may move between them.
class InputSpool {
 public:
  enum class Kind : std::uint8_t {
    file,    // It keeps itself.
    stream,  // A pipe or a socket, or the terminal of a job that keeps all of its input.
    device,  // Such as /dev/null, which needs no keeping.
  };

  // A job that can neither roll back nor restart keeps only a stream that is no longer than this.
  static constexpr std::uint64_t short_size_max = 1 << 20;

  struct Settings {
    bool keeps_all = true;
    // Nothing is taken from a stream until rank 0 reads it, since a loop around mpiexec may be
    // reading it too. A checkpoint, though, should hold a short input whole.
    bool is_lazy = false;
    // The job's machines were started one by one, each with its own input.
    bool is_compared = false;
    // And this is not the first, so an empty input may only mean that it was given none.
    bool may_be_other = false;
    // The run can be resumed, and no launcher vouches for the stream's end. See InputEnd.
    bool doubts_end = false;
    // Is readable once the stream is closed, if that is not the end of the job's input.
    Descriptor cut_signal;
    // Readable while the launcher, from which the stream comes, is silent.
    Descriptor silence_signal;
  };

  // For the calling process's standard input, of which it takes nothing yet. Throws Error.
  InputSpool();
  explicit InputSpool(Settings settings);

  [[nodiscard]] Kind kind() const { return kind_; }
  [[nodiscard]] int source() const { return source_.get(); }

  [[nodiscard]] bool keeps_all() const { return settings_.keeps_all; }
  [[nodiscard]] bool is_compared() const { return settings_.is_compared; }
  [[nodiscard]] bool may_be_other() const { return settings_.may_be_other; }

  // Not for a stream. False for a terminal.
  [[nodiscard]] bool is_empty() const;
  // Not for a stream, and only if it is compared.
  [[nodiscard]] InputDigest digest() const { return digest_; }
  // Not for a stream. A file is opened anew, at the offset at which the job found it.
  [[nodiscard]] Descriptor reopen() const;
  // Before a protected job's ranks begin, each time. It may block. Throws Error if somebody else
  // has changed a file since the first time.
  void rewind(const Undone& undone) const;
  // Empty unless it is a file with a name.
  [[nodiscard]] const std::string& path() const { return name_.path(); }

  // The rest is for a stream, and never blocks.

  [[nodiscard]] bool is_untouched() const { return settings_.is_lazy && size() == 0; }
  [[nodiscard]] bool is_terminal() const { return is_terminal_; }
  // Whether it is a terminal whose keys now belong to another command, or to the shell.
  [[nodiscard]] bool is_in_background() const;
  // A block of what has arrived, which stays in the stream.
  [[nodiscard]] std::string peek() const;
  // Keeps what has arrived. Returns false once the stream has ended.
  bool fill() const;
  [[nodiscard]] std::uint64_t size() const;
  // Whether the stream, once it has ended, has done so early.
  [[nodiscard]] bool is_cut() const;
  [[nodiscard]] InputEnd& end() const { return end_; }
  [[nodiscard]] bool is_launcher_silent() const;
  // Whether it can still be read from its start.
  [[nodiscard]] bool is_whole() const { return settings_.keeps_all || size() <= short_size_max; }
  // Frees the memory of what has been read, unless it is to be kept.
  void forget_before(std::uint64_t offset) const;
  // A block of what has been kept.
  [[nodiscard]] std::string read(std::uint64_t offset) const;

 private:
  void empty_relay() const;
  bool fill_from_terminal() const;

  Settings settings_;
  Descriptor source_;
  Kind kind_ = Kind::device;
  bool is_terminal_ = false;
  off_t first_offset_ = 0;
  InputDigest digest_;
  InheritedName name_;
  mutable std::optional<image::FileEdition> first_edition_;
  // Bytes move by splice(2), which needs a pipe at one end. They are thus never in an agent's own
  // memory, and an agent that is killed loses none.
  Pipe relay_;
  Descriptor kept_;
  Descriptor failure_;    // Readable once a read has failed, which a socket tells only one agent.
  mutable InputEnd end_;  // Each agent has its own.
};

}  // namespace tocsin::agent
