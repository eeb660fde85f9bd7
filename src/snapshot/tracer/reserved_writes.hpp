// The old bytes under a write are saved for the offset that its descriptor has when the call stops.
// Another thread or process may then move that offset, by `lseek` or `read`, which do not stop. So
// a call that could hit bytes that are not saved runs in a form that names its offset. That form
// stops, and is recorded like any other. The thread is led through these calls:
//
//   write, writev    end = lseek(file, size, SEEK_CUR)      Reserves the range, atomically.
//                    count = pwrite(file, bytes, size, end - size)
//                    lseek(file, count - size, SEEK_CUR)    Only if it has fallen short.
//
//   splice,          count = the same call, with a pointer to `offset`
//   copy_file_range  lseek(file, offset + count, SEEK_SET)  The kernel takes no lock for it either.
//
//   sendfile         sendfile of no bytes                   Gives the errors of its arguments.
//                    read, and pwrite from `offset` on      Through a buffer that is mapped for it.
//                    lseek(file, offset + count, SEEK_SET)
//
// A sendfile whose two ranges overlap runs as it is, once all of its file has been saved.
//
// All signals are blocked meanwhile, since a handler or a checkpoint would find the thread in a
// call that is not the program's. Only a splice or a copy_file_range itself may be interrupted.
//
// image/covered_writes.cpp reserves the ranges of the writes that do not stop.
#pragma once

#include <sys/types.h>
#include <sys/user.h>

#include <cstdint>
#include <map>
#include <optional>

#include "snapshot/image/system_call.hpp"

namespace tocsin::snapshot::files {

class ReservedWrites {
 public:
  enum class Start : std::uint8_t {
    runs_as_it_is,
    substituted,  // The thread has to stop as this other call returns.
    edited,       // The call now names its offset, and has to be decoded again.
  };
  // For a trapped write of `size` bytes, whose descriptor has that `offset`.
  [[nodiscard]] Start begin(pid_t thread, std::uint64_t size, std::uint64_t offset);
  // Then each of its calls has to stop as it returns.
  [[nodiscard]] bool leads(pid_t thread) const { return writes_.contains(thread); }
  // For any trap. True if it is only the way to a call that needs no record.
  [[nodiscard]] bool on_call(pid_t thread);

  enum class Next : std::uint8_t {
    goes_on,  // The thread has another call to make.
    returns,  // Its registers are those of the program's call, which has returned.
    stays,    // It has to stay stopped, for a rollback.
  };
  // For a thread that this leads. Throws Error.
  [[nodiscard]] Next on_returned(pid_t thread, long result);
  void forget(pid_t thread) { writes_.erase(thread); }

 private:
  // Each `after_` function takes the result of one call, and sets the thread to make the next.
  class Write {
   public:
    Write(pid_t thread, const user_regs_struct& call, long size, long offset)
        : thread_(thread), call_(call), size_(size), offset_(offset) {}

    [[nodiscard]] Start begin();
    [[nodiscard]] bool on_call();
    [[nodiscard]] Next on_returned(long result) { return (this->*step_)(result); }

   private:
    using Step = Next (Write::*)(long result);

    Next after_reserving(long end);
    Next after_writing(long count);
    Next after_giving_back(long end);

    Next after_copying(long count);

    Next after_checking(long result);
    Next after_mapping(long address);
    Next read_piece(long ignored = 0);
    Next after_reading_piece(long count);
    Next after_writing_piece(long count);
    [[nodiscard]] bool shrinks_pieces(long result);
    Next unmap_buffer(long ignored = 0);
    Next move_offset(long ignored = 0);

    Next finish(long ignored = 0);
    void block_signals();
    Next make_recorded(const user_regs_struct& call, Step then);
    Next make_unrecorded(const image::SystemCall& call, Step then);
    [[nodiscard]] long buffer_size() const;

    pid_t thread_;
    user_regs_struct call_;  // The program's.
    long size_;
    long offset_;
    long written_ = 0;
    long error_ = 0;  // The call's result if nothing is written.
    Step step_ = nullptr;
    std::optional<image::SystemCall> substitute_;  // For the next trap.
    std::optional<std::uint64_t> signal_mask_;     // The program's, while all are blocked.
    // Of a sendfile.
    std::uint64_t buffer_ = 0;
    long piece_size_ = 0;
    bool has_small_pieces_ = false;
    std::optional<long> source_offset_;
  };

  std::map<pid_t, Write> writes_;
};

}  // namespace tocsin::snapshot::files
