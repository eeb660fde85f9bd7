// A full disk, or a quota that is used up, makes a protected job wait for room, and fail if none
// comes within --outage-timeout. This is that wait, for the tracer's own writes and for the
// program's (tracer/room_waits.hpp). See journal/full-disks.md. An export that is missing from its
// NFS server is waited for likewise (stale_handles.hpp).
#pragma once

#include <functional>
#include <string>

#include "base/time.hpp"
#include "snapshot/files/messages.hpp"

namespace tocsin::snapshot::files {

inline constexpr Duration room_retry_interval = 100ms;

// Why a write has failed, and may succeed later.
enum class Outage : bool { full_disk, missing_export };

struct RoomPolicy {
  Duration patience{};
  std::function<void(const OutOfRoom&)> report = [](const OutOfRoom&) {};
  // Whether the job is ending, so that the tracer has to stop waiting and clean up.
  std::function<bool()> is_ending = [] { return false; };
};

// For the calling thread. A thread without a policy never waits.
void set_room_policy(RoomPolicy policy);

// The agent reports a wait for as long as one of these exists.
class RoomWait {
 public:
  // `path` is the file for which there is no room.
  explicit RoomWait(const std::string& path, Outage outage = Outage::full_disk);
  RoomWait(const RoomWait&) = delete;
  ~RoomWait();

  // True once the wait has lasted too long. The agent has then been told to end the job.
  [[nodiscard]] bool gives_up() const;

 private:
  std::string path_;
  bool is_stale_;
  Instant began_ = Clock::now();
};

// Runs `action`, which writes `path`, again and again for as long as it throws NoRoom, or
// StaleHandle while the export is missing. The tracer does nothing else meanwhile, as when a file
// server stalls. Throws that error if it gives up.
//
// A file server may refuse data only when it is synced, and the client then drops that data. So an
// action that syncs must also do the writing.
void with_room(const std::string& path, const std::function<void()>& action);

// Whether a small file can be written beside `path`. Only a write finds a quota, which `statvfs`
// does not show.
[[nodiscard]] bool has_room_beside(const std::string& path);

// For data that the job has written to `path`, and that an outage has lost afterwards. Only a
// rollback writes it again, so this waits for room and then asks the agent for one. Throws NoRoom
// if it gives up.
void recover_lost_writes(const std::string& path, Outage outage = Outage::full_disk);

}  // namespace tocsin::snapshot::files
