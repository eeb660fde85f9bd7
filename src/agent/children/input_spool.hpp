// Keeps a job's standard input, so that rank 0 can read it again after a rollback or a restart, and
// so that its replacement can.
#pragma once

#include <sys/types.h>

#include <cstdint>

#include "base/descriptor.hpp"
#include "base/pipe.hpp"

namespace tocsin::agent {

// A machine's agents inherit one from their supervisor, since rank 0 may move between them.
class InputSpool {
 public:
  enum class Kind : std::uint8_t {
    file,    // It keeps itself.
    stream,  // A pipe or a socket.
    device,  // /dev/null needs no keeping, and a terminal's user can type again.
  };

  // A job that can neither roll back nor restart keeps only a stream that is no longer than this.
  static constexpr std::uint64_t short_size_max = 1 << 20;

  struct Settings {
    bool keeps_all = true;
    // Nothing is taken from a stream until rank 0 reads it, since a loop around mpiexec may be
    // reading it too. A checkpoint, though, should hold a short input whole.
    bool is_lazy = false;
    // This machine was started by itself, and is not the first. Its input may not be the job's.
    bool may_be_other = false;
    // Becomes readable before the stream is closed, if that is not the end of the job's input.
    Descriptor cut_signal;
  };

  // For the calling process's standard input, of which it reads nothing yet. Throws Error.
  InputSpool();
  explicit InputSpool(Settings settings);

  [[nodiscard]] Kind kind() const { return kind_; }
  [[nodiscard]] int source() const { return source_.get(); }

  [[nodiscard]] bool may_be_other() const { return settings_.may_be_other; }

  // Not for a stream. False for a terminal.
  [[nodiscard]] bool is_empty() const;
  // Not for a stream. A file is opened anew, at the offset at which the job found it.
  [[nodiscard]] Descriptor reopen() const;

  // The rest is for a stream, and never blocks.

  [[nodiscard]] bool is_untouched() const { return settings_.is_lazy && size() == 0; }
  // Copies what has arrived into the pipe, and leaves it in the stream. Returns its size.
  [[nodiscard]] std::size_t peek(int pipe) const;
  // Keeps what has arrived. Returns false once the stream has ended.
  bool fill() const;
  [[nodiscard]] std::uint64_t size() const;
  // Whether the stream, once it has ended, has done so early.
  [[nodiscard]] bool is_cut() const;
  // Whether it can still be read from its start.
  [[nodiscard]] bool is_whole() const { return settings_.keeps_all || size() <= short_size_max; }
  // Frees the memory of what has been read, unless it is to be kept.
  void forget_before(std::uint64_t offset) const;
  // Returns how much the pipe took.
  [[nodiscard]] std::size_t copy(std::uint64_t offset, int pipe) const;

 private:
  void empty_relay() const;

  Settings settings_;
  Descriptor source_;
  Kind kind_ = Kind::device;
  off_t first_offset_ = 0;
  // Bytes move by splice(2), which needs a pipe at one end. They are thus never in an agent's own
  // memory, and an agent that is killed loses none.
  Pipe relay_;
  Descriptor kept_;
};

}  // namespace tocsin::agent
