// The socket between a protected process's checkpoint thread and its agent. It is separate from the
// process's channel, which the program's own threads read, and its messages have a fixed size,
// because the thread must not allocate while the others are parked.
//
// The agent answers each report with one order. It answers `resume` to abandon a checkpoint, and
// `discard` and then `save` once more if an image on its host has outgrown its room.
//
//   A checkpoint                                 A restore
//   order   park                                 order   restore, with the image
//   report  parked                               report  shared: its shared regions are mapped
//   order   save, once the whole job is parked   order   renew, once the whole host has shared
//   report  saved                                report  restored
//   order   resume, once the whole job is saved  order   resume, once the whole job is restored
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <span>
#include <string_view>

#include "base/checksum.hpp"
#include "base/descriptor.hpp"
#include "base/image_tally.hpp"
#include "base/protect_variable.hpp"

namespace tocsin::board {

struct CheckpointMessage {
  enum class Kind : std::uint8_t {
    // Orders.
    park,  // `number` is how many milliseconds to wait for an obstacle to pass.
    // `number` is how much of the agent's feed of standard input has been read. It comes with the
    // descriptors of `rooms`, since only parking makes a process take those that were sent before.
    // `characters` hold the lines of output that the process has begun.
    save,
    measure,  // The parked process is to answer `parked` again, with the `tally` of an image.
    discard,  // The process is to let go of what it has saved, and to answer `parked`.
    // It comes with the image, the node's new file for shared regions, and any still segment.
    // `number` is for how many nanoseconds the run was stored, which its clocks are not to count.
    restore,
    inspect,     // As `restore`, but before the undo, and it only looks
                 // (snapshot/image/inspection.hpp).
    verify,      // As `restore`, but it only checks and loads the image ahead.
    share_file,  // The answer to `offer_file`, with the descriptor that the process is to use.
    renew,
    resume,
    // Reports. Those after `restored` have a text, which follows the words "rank N ".
    parked,
    inspected,
    verifying,  // It answers `verify`, and the process needs its tracer no more until the next
                // order.
    saved,
    started,  // `number` is the pid of the process that is to become the rank. It has no answer.
    // With a descriptor of a file that the ranks had inherited, and that has been opened again.
    // Processes that began on one machine, and offer one with the same text, are to have one
    // offset.
    offer_file,
    shared,     // Its text is the name by which the process knows its host.
    restored,   // `number` and `characters` are those of the order to save.
    postponed,  // It cannot be saved now. `number` changes as the program makes MPI calls.
    refused,    // The process can never be saved, or its image cannot be restored anywhere.
    damaged,    // Its image does not match the checksum. It awaits another order to restore.
    unfit,      // Its image cannot be restored on this host.
  };

  // Where a process is to write. The descriptors that there are come in this order.
  struct Room {
    std::uint64_t size_max = 0;
    bool has_file = false;
    bool has_keeper_socket = false;  // The process is to lend its memory (base/loan_format.hpp).
  };

  Kind kind = Kind::resume;
  std::uint64_t number = 0;
  std::array<Room, 2> rooms{};  // For the image, and for a new still segment.
  std::uint64_t still_id = 0;   // As in image::Targets.
  ImageTally tally;             // With `saved`, and with `postponed` if a room was too small.
  Digest image;                 // To restore.
  Digest still;
  std::uint64_t subject = 0;  // Of the obstacle that has postponed a checkpoint.
  std::array<char, 1024> characters{};
  bool has_moved = false;  // Whether that image was started by another host's mpiexec.
  bool is_parted = false;  // Whether others of that mpiexec's ranks are on another machine now.
  std::uint16_t replaced_outputs = 0;  // As in agent::ProtectSettings.

  [[nodiscard]] static CheckpointMessage with_text(Kind kind, std::string_view text);
  [[nodiscard]] std::string_view text() const;
};

class CheckpointChannel {
 public:
  static constexpr std::size_t descriptor_count_max = 4;

  struct Received {
    CheckpointMessage message;
    std::array<Descriptor, descriptor_count_max> descriptors;
  };

  explicit CheckpointChannel(Descriptor socket) : socket_(std::move(socket)) {}

  // It never blocks, since at most two messages are unread. A closed socket is not an error.
  // False if this user has too many descriptors in flight to send these.
  bool send(const CheckpointMessage& message, std::span<const int> descriptors = {}) const;
  // Blocks until there is a message. Empty if the other end has closed.
  [[nodiscard]] std::optional<Received> receive() const;

  [[nodiscard]] int descriptor() const { return socket_.get(); }

 private:
  Descriptor socket_;
};

}  // namespace tocsin::board
