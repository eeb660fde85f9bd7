// park(), save() and resume() of image.hpp.
#include <fcntl.h>
#include <linux/kcmp.h>
#include <sys/stat.h>

#include "base/unwatched.hpp"
#include "snapshot/image/arrival.hpp"
#include "snapshot/image/block_history.hpp"
#include "snapshot/image/children.hpp"
#include "snapshot/image/image.hpp"
#include "snapshot/image/mapping_origins.hpp"
#include "snapshot/image/numa_homes.hpp"
#include "snapshot/image/old_inodes.hpp"
#include "snapshot/image/parking.hpp"
#include "snapshot/image/pending_signals.hpp"
#include "snapshot/image/proc.hpp"
#include "snapshot/image/protection_keys.hpp"
#include "snapshot/image/raw.hpp"
#include "snapshot/image/running_clock.hpp"
#include "snapshot/image/save_descriptors.hpp"
#include "snapshot/image/save_memory.hpp"
#include "snapshot/image/save_streams.hpp"
#include "snapshot/image/true_name.hpp"
#include "snapshot/image/write_image.hpp"

namespace tocsin::image {
namespace {

PassedDescriptors passed;

MaybeObstacle note_working_folder(Draft& draft) {
  std::array<char, PATH_MAX> buffer;
  std::string_view path = read_link("/proc/self/cwd", buffer);
  struct stat status {};
  NameQuery query;
  const raw::File folder(raw::open("/proc/self/cwd", O_PATH | O_CLOEXEC));
  const bool is_lost =
      raw::fstat(folder.get(), &status) == 0 &&
      find_true_name(folder.get(), status, path, query) == NameQuery::Answer::unknown;
  if (is_lost || (raw::stat(path.data(), &status) < 0 && errno == ENOENT)) {
    return passing("works in {}, which has been removed; have the program leave it first", path);
  }
  draft.header.working_folder = draft.add_text(path);
  return std::nullopt;
}

// Restored threads have one table of descriptors, and one working folder.
MaybeObstacle check_shares_all(const Thread& thread) {
  const auto has_own = [&](int resource) {
    return system_call(SYS_kcmp, departure.saver->saved_id, thread.saved_id, resource) > 0;
  };
  if (!has_own(KCMP_FILES) && !has_own(KCMP_FS)) return std::nullopt;
  return passing(
      "has a thread ({}) with descriptors or a working folder of its own, which cannot be saved; "
      "have the program do without `unshare`",
      thread.saved_id);
}

MaybeObstacle fill_tables(Draft& draft, int file, const Exclusions& exclusions) {
  draft.shared_inodes = exclusions.shared;
  if (auto obstacle = note_working_folder(draft)) return obstacle;
  if (auto obstacle = list_descriptors(draft, exclusions.descriptors, file)) return obstacle;
  if (auto obstacle = list_memory(draft, exclusions)) return obstacle;
  find_mapping_origins(draft);
  note_numa_homes(draft);
  return check_room_for_restore(draft);
}

// Not inlined, so that the frame of save() holds nothing that a restored process must destroy.
[[gnu::noinline]] MaybeObstacle write_all(const Targets& targets, const Exclusions& exclusions,
                                          ImageTally& tally) {
  Header header{.processor = start.processor,
                .clocks = ClockReadings::now(),
                .entry = as_argument(arrive),
                .protection_keys = allocated_keys()};
  for (const Thread* thread = departure.saver; thread != nullptr; thread = thread->next) {
    if (thread->saved_id == start.pid) header.thread_pointer = thread->thread_pointer;
    if (thread->uses_amx) return amx_obstacle();
    if (auto obstacle = check_shares_all(*thread)) return obstacle;
  }
  running_clock::save();
  if (auto obstacle = departure.state.save(*departure.saver)) return obstacle;

  std::unique_ptr<Draft, Draft::Unmap> draft;
  for (;; draft.reset()) {
    draft = Draft::create();
    if (!draft) return cannot("map memory for saving itself");
    draft->header = header;
    const MaybeObstacle obstacle = fill_tables(*draft, targets.image.file, exclusions);
    // A full table may itself look like an obstacle.
    if (obstacle && !draft->has_overflowed()) return obstacle;
    if (!draft->has_overflowed()) break;
    if (!draft->enlarge_successors())
      return passing("has over 4 GiB of unread bytes in its pipes and sockets; have it read some");
  }
  return write_image(*draft, targets, *departure.saver, tally);
}

void restore_block_history(const Arrival& arrival) {
  const BlockHistory history = BlockHistory::allocate(arrival.blocks.size(), arrival.block_keys);
  std::ranges::copy(arrival.blocks.first(history.blocks.size()), history.blocks.begin());
  history.adopt();
}

Saved return_restored() {
  await_restored_threads();
  passed = departure.arrival->passed;
  restore_block_history(*departure.arrival);
  const Range area = departure.arrival->script_area;
  raw::munmap(area.pointer(), area.size());
  departure.arrival = nullptr;
  return {.kind = Saved::Kind::restored, .passed = {passed.data(), passed.size()}};
}

}  // namespace

MaybeObstacle park(NewChildren children) {
  if (!can_be_saved) {
    return lasting("runs under a sanitizer, whose memory cannot be saved; build it without one");
  }
  if (unwatched_pid() != real_pid()) {
    return lasting(
        "runs in a container whose pids are not those of its /proc; start mpiexec inside the "
        "container");
  }
  if (children == NewChildren::are_relatives) {
    note_lasting_children();
    return park_threads();
  }
  // The first look spares the threads a stop. Only the second is sure.
  if (auto obstacle = check_for_children()) return obstacle;
  if (auto obstacle = park_threads()) return obstacle;
  return check_for_children();
}

Saved save(const Targets& targets, const Exclusions& exclusions) {
  const SignalSet blocked = set_blocked(all_signals);
  const std::uint32_t key_rights = set_key_rights(all_key_rights);
  Thread self;
  self.save();
  self.next = parked_threads();
  departure.saver = &self;
  suspend_old_inodes();
  ::getcontext(&self.context);

  Saved saved;
  if (departure.arrival != nullptr) {
    saved = return_restored();
  } else if (const auto obstacle = write_all(targets, exclusions, saved.tally)) {
    saved.kind = Saved::Kind::refused;
    saved.obstacle = *obstacle;
  }
  resume_old_inodes();
  departure.saver = nullptr;
  requeue_all_signals(self);
  set_key_rights(key_rights);
  set_blocked(blocked);
  return saved;
}

void resume() {
  enlarge_pipes();
  release_threads();
}

}  // namespace tocsin::image
