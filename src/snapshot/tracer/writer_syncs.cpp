#include "snapshot/tracer/writer_syncs.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/wait.h>

#include "snapshot/family/remote.hpp"
#include "snapshot/files/listed_folders.hpp"
#include "snapshot/files/recording/lost_writes.hpp"
#include "snapshot/files/recording/moved_files.hpp"
#include "snapshot/files/tracee.hpp"
#include "snapshot/image/memory_map.hpp"
#include "snapshot/image/proc.hpp"
#include "snapshot/image/true_name.hpp"
#include "snapshot/tracer/descriptor_swaps.hpp"
#include "snapshot/tracer/detours.hpp"
#include "snapshot/tracer/families/sent_signals.hpp"
#include "snapshot/tracer/filter.hpp"
#include "snapshot/tracer/stops.hpp"

namespace tocsin::snapshot::files {
namespace {

bool is_written_back(const Tracee& tracee, int descriptor) {
  const std::string file = tracee.descriptor(descriptor);
  const Status status = cached_status_of(file).value_or(Status());
  const Caching caching = status.is_regular() ? caching_of(file, status.id.device) : Caching::none;
  return (caching == Caching::nfs || (caching != Caching::none && may_reach_another(file))) &&
         (tracee.position_of(descriptor).flags & O_ACCMODE) != O_RDONLY && is_programs_file(file);
}

// The descriptor through which `call` may put data in the cache. Else negative.
int written_by(const user_regs_struct& call) {
  const bool is_private = call.orig_rax == SYS_mmap && (call.r10 & MAP_SHARED) == 0;
  return is_private ? -1 : DescriptorSwaps::changed_by(call);
}

// The descriptor whose name a checkpoint asks for.
std::optional<int> queried_by(pid_t thread, const user_regs_struct& call) {
  if (call.orig_rax != SYS_write || static_cast<int>(call.rdi) != image::NameQuery::address)
    return std::nullopt;
  const auto query = family::read_remote<image::NameQuery>(thread, call.rsi);
  return query ? std::optional(query->descriptor) : std::nullopt;
}

bool is_folder(pid_t thread, int descriptor) {
  return cached_status_of(Tracee(thread, {}).descriptor(descriptor)).value_or(Status()).is_folder();
}

}  // namespace

bool has_reached_needed_exit(pid_t thread) {
  siginfo_t next{};
  return WriterSyncs::are_needed() &&
         ::waitid(P_PID, thread, &next, WSTOPPED | WNOHANG | WNOWAIT | __WALL) == 0 &&
         next.si_status >> 8 == PTRACE_EVENT_EXIT;
}

bool WriterSyncs::are_needed() {
  static const bool are_needed = hides_refused_writes() && has_nfs_client();
  return are_needed;
}

std::vector<WriterSyncs::Sync> WriterSyncs::syncs_before(pid_t thread,
                                                         const user_regs_struct& call) {
  const Tracee tracee(thread, {});
  std::vector<Sync> syncs;
  const auto add_descriptor = [&](std::uint64_t argument) {
    const int number = static_cast<int>(argument);
    if (is_written_back(tracee, number))
      syncs.push_back({{SYS_fdatasync, {argument}}, tracee.descriptor(number)});
  };
  const auto add_mappings = [&](std::uint64_t start = 0, std::uint64_t end = UINT64_MAX) {
    image::LineReader lines(fmt::format("/proc/{}/maps", thread).c_str());
    while (const auto line = lines.next()) {
      const auto [region, inode, name] = image::parse_maps_line(*line);
      const std::string path(name);
      const bool is_shared = (region.flags & image::Region::shared) != 0;
      if (is_shared && region.range.start < end && start < region.range.end &&
          cached_status_of(path).value_or(Status()).is_regular() && is_networked(path))
        syncs.push_back({{SYS_msync, {region.range.start, region.range.size(), MS_SYNC}}, path});
    }
  };
  switch (call.orig_rax) {
    case SYS_close:
      add_descriptor(call.rdi);
      break;
    case SYS_dup2:
    case SYS_dup3:
      add_descriptor(call.rsi);
      break;
    case SYS_munmap:
      add_mappings(call.rdi, call.rdi + call.rsi);
      break;
    case close_range_number:
    case SYS_execve:
    case SYS_execveat:
    case SYS_exit_group:
      for (const std::string& file : descriptors_of(thread))
        add_descriptor(std::stoul(file.substr(file.rfind('/') + 1)));
      add_mappings();
      break;
    default:
      if (const std::optional<int> queried = queried_by(thread, call))
        is_folder(thread, *queried) ? add_mappings() : add_descriptor(*queried);
  }
  return syncs;
}

// Most processes unmap only their heap, and do that often.
bool WriterSyncs::traps_unmapping(pid_t thread, const user_regs_struct& mapping) {
  if ((mapping.r10 & MAP_SHARED) == 0 ||
      !is_written_back(Tracee(thread, {}), static_cast<int>(mapping.r8)))
    return false;
  const pid_t process = process_of(thread);
  if (filters_.has(process, AddedFilters::unmapping_key)) return false;
  filters_.add_at_trap(process, thread, {AddedFilters::unmapping_key, unmapping_filter()});
  return true;
}

bool WriterSyncs::lacks_copy(pid_t thread, int descriptor) const {
  return are_needed() && descriptor >= 0 && !copies_.has(thread, descriptor) &&
         is_written_back(Tracee(thread, {}), descriptor) &&
         !copies_.has(process_of(thread), descriptor);
}

// For a call that is about to run.
void WriterSyncs::update_copies(pid_t thread, const user_regs_struct& call) {
  if (copies_.is_empty()) return;
  switch (call.orig_rax) {
    case SYS_mmap:
      return copies_.before_mapping(process_of(thread), written_by(call));
    case SYS_munmap:
      return copies_.review_mappings(thread,
                                     {call.rdi, image::round_up_to_page(call.rdi + call.rsi)});
    case SYS_close:
      return copies_.before_closing(thread, static_cast<int>(call.rdi));
    case SYS_dup2:
    case SYS_dup3:
      return copies_.before_closing(thread, static_cast<int>(call.rsi));
    case close_range_number:
    case SYS_execve:
    case SYS_execveat:
      return copies_.before_closing(thread);
    case SYS_exit_group:
      return copies_.close_all(process_of(thread));
    default:
      break;
  }
  if (const auto queried = queried_by(thread, call); queried && is_folder(thread, *queried)) {
    copies_.review_mappings(thread);
    copies_.sync(process_of(thread));
  }
  // On these kernels a second SIGKILL, as `timeout` sends it, ends the stop at PTRACE_EVENT_EXIT.
  if (const auto sent = family::signal_sent_by(thread, call); sent && sent->signal == SIGKILL)
    copies_.sync();
}

bool WriterSyncs::on_call(pid_t thread, const user_regs_struct& call) {
  if (!are_needed()) return false;
  if (call.orig_rax == SYS_mmap && traps_unmapping(thread, call)) return true;
  // A signal's handler may come in between.
  const auto [entry, is_new] = threads_.try_emplace(thread);
  Thread& state = entry->second;
  if (is_new || state.call.rip != call.rip || state.call.rsp != call.rsp) {
    state = {call, syncs_before(thread, call)};
    if (lacks_copy(thread, written_by(call)))
      state.handover.emplace(thread, call, written_by(call));
  }
  if (!state.handover && state.left.empty()) {
    threads_.erase(entry);
    update_copies(thread, call);
    return false;
  }
  state.is_syncing = true;
  substitute_call(thread, state.handover ? state.handover->next_call() : state.left.back().call);
  resume_until_return(thread);
  return true;
}

bool WriterSyncs::is_syncing(pid_t thread) const {
  return threads_.contains(thread) && threads_.at(thread).is_syncing;
}

bool WriterSyncs::has_synced(Thread& state, int error) {
  const std::string file = state.left.back().file;
  if (error != EINTR) state.left.pop_back();
  const std::optional<Outage> outage = find_loss(file, [&] {
    // The others say that there is nothing to sync, as when another thread has closed the file.
    errno = error;
    if (error == ENOSPC || error == EDQUOT || error == ESTALE || error == EIO || error == EFBIG)
      throw_system_error("sync " + last_name_of(file));
  });
  if (outage) recover_lost_writes(last_name_of(file), *outage);
  return !outage;
}

void WriterSyncs::on_returned(pid_t thread) {
  Thread& state = threads_.at(thread);
  const auto result = static_cast<int>(registers_of(thread).value_or(user_regs_struct()).rax);
  state.is_syncing = false;
  if (!state.handover && !has_synced(state, -result)) return;
  if (state.handover) state.handover->on_returned(result);
  if (state.handover && state.handover->is_over()) {
    const pid_t process = process_of(thread);
    const int descriptor = state.handover->descriptor();
    copies_.add(process, descriptor, Tracee(thread, {}).descriptor(descriptor),
                state.handover->take_copy(process));
    state.handover.reset();
  }
  const user_regs_struct registers = rewound(state.call);
  ::ptrace(PTRACE_SETREGS, thread, nullptr, &registers);
  resume(thread);
}

void WriterSyncs::on_forked(pid_t thread, pid_t child) {
  if (!copies_.is_empty()) copies_.on_forked(thread, child);
}

void WriterSyncs::on_exiting(pid_t thread) {
  unsigned long status = 0;
  if (!are_needed() || ::ptrace(PTRACE_GETEVENTMSG, thread, nullptr, &status) != 0) return;
  if (WIFSIGNALED(status)) seen_dying_.insert(process_of(thread));
  if (copies_.is_empty()) return;
  const user_regs_struct call = registers_of(thread).value_or(user_regs_struct());
  // The signal may have come during a call that has used the error up.
  const int error = -static_cast<int>(call.rax);
  const bool syncs = call.orig_rax == SYS_fsync || call.orig_rax == SYS_fdatasync;
  const int descriptor = syncs ? static_cast<int>(call.rdi) : written_by(call);
  if ((error == ENOSPC || error == EDQUOT) && is_written_back(Tracee(thread, {}), descriptor))
    recover_lost_writes(last_name_of(Tracee(thread, {}).descriptor(descriptor)));
  if (WIFSIGNALED(status) ||
      (call.orig_rax == SYS_exit && proc_field(thread, "status", "Threads") == "1"))
    copies_.before_death(thread);
}

void WriterSyncs::on_killed_by_job(pid_t process) {
  if (!seen_dying_.contains(process)) copies_.after_unseen_death();
}

void WriterSyncs::on_gone(pid_t thread) {
  seen_dying_.erase(thread);
  threads_.erase(thread);
  copies_.close_all(thread);
}

}  // namespace tocsin::snapshot::files
