#include "snapshot/tracer/writer_syncs.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mman.h>

#include "snapshot/family/remote.hpp"
#include "snapshot/files/listed_folders.hpp"
#include "snapshot/files/recording/lost_writes.hpp"
#include "snapshot/files/recording/moved_files.hpp"
#include "snapshot/files/tracee.hpp"
#include "snapshot/image/memory_map.hpp"
#include "snapshot/image/proc.hpp"
#include "snapshot/image/true_name.hpp"
#include "snapshot/tracer/detours.hpp"
#include "snapshot/tracer/filter.hpp"
#include "snapshot/tracer/stops.hpp"

namespace tocsin::snapshot::files {
namespace {

bool is_written_back(const Tracee& tracee, int descriptor) {
  const std::string file = tracee.descriptor(descriptor);
  const Status status = cached_status_of(file).value_or(Status());
  return status.is_regular() &&
         (caching_of(file, status.id.device) == Caching::nfs || may_reach_another(file)) &&
         (tracee.position_of(descriptor).flags & O_ACCMODE) != O_RDONLY && is_programs_file(file);
}

}  // namespace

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
    case SYS_write:
      if (static_cast<int>(call.rdi) != image::NameQuery::address) break;
      if (const auto query = family::read_remote<image::NameQuery>(thread, call.rsi)) {
        const auto status = cached_status_of(tracee.descriptor(query->descriptor));
        status && status->is_folder() ? add_mappings() : add_descriptor(query->descriptor);
      }
      break;
    default:
      break;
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

bool WriterSyncs::on_call(pid_t thread, const user_regs_struct& call) {
  if (!are_needed()) return false;
  if (call.orig_rax == SYS_mmap) return traps_unmapping(thread, call);
  // A signal's handler may come in between.
  const auto [entry, is_new] = threads_.try_emplace(thread);
  Thread& state = entry->second;
  if (is_new || state.call.rip != call.rip || state.call.rsp != call.rsp)
    state = {call, syncs_before(thread, call)};
  if (state.left.empty()) {
    threads_.erase(entry);
    return false;
  }
  state.is_syncing = true;
  substitute_call(thread, state.left.back().call);
  resume_until_return(thread);
  return true;
}

bool WriterSyncs::is_syncing(pid_t thread) const {
  return threads_.contains(thread) && threads_.at(thread).is_syncing;
}

void WriterSyncs::on_returned(pid_t thread) {
  Thread& state = threads_.at(thread);
  const std::string file = state.left.back().file;
  const int error = -static_cast<int>(registers_of(thread).value_or(user_regs_struct()).rax);
  state.is_syncing = false;
  if (error != EINTR) state.left.pop_back();
  const std::optional<Outage> outage = find_loss(file, [&] {
    // The others say that there is nothing to sync, as when another thread has closed the file.
    errno = error;
    if (error == ENOSPC || error == EDQUOT || error == ESTALE || error == EIO || error == EFBIG)
      throw_system_error("sync " + last_name_of(file));
  });
  if (outage) return recover_lost_writes(last_name_of(file), *outage);
  const user_regs_struct registers = rewound(state.call);
  ::ptrace(PTRACE_SETREGS, thread, nullptr, &registers);
  resume(thread);
}

}  // namespace tocsin::snapshot::files
