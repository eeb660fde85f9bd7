#include "snapshot/image/start.hpp"

#include <fcntl.h>
#include <sys/stat.h>

#include "snapshot/image/children.hpp"
#include "snapshot/image/image.hpp"
#include "snapshot/image/proc.hpp"
#include "snapshot/image/system_call.hpp"
#include "snapshot/image/thread_state.hpp"
#include "snapshot/image/vdso.hpp"

namespace tocsin::image {

// note_start() may run in a constructor, so this is initialized before any that has no priority.
[[gnu::init_priority(101)]] Start start;

namespace {

void note_inherited_descriptors() {
  start.descriptors.clear();
  NumberReader numbers("/proc/self/fd");
  while (const auto number = numbers.next()) {
    struct stat status {};
    // A descriptor that closes on exec was opened since the last one.
    if (::fcntl(*number, F_GETFD) != 0 || ::fstat(*number, &status) < 0) continue;
    if (start.descriptors.size() == inherited_count_limit) break;
    start.descriptors.push_back({*number, {status.st_dev, status.st_ino}});
  }
}

}  // namespace

int Start::inherited_as(Inode inode, int preferred) const {
  int found = -1;
  for (const Inherited& descriptor : descriptors) {
    if (descriptor.inode != inode) continue;
    if (found < 0 || descriptor.number == preferred) found = descriptor.number;
  }
  return found;
}

void note_start() {
  // In a virtual machine each CPUID instruction traps, and a restorer comes here twice.
  if (start.pid != real_pid()) start.processor = this_processor();
  start.vdso = Vdso().code();
  start.pid = real_pid();
  start.relatives.clear();
  ::sched_getaffinity(0, sizeof start.cores, &start.cores);
  note_inherited_descriptors();
  note_lasting_children();
  locate_rseq();
}

pid_t real_pid() { return static_cast<pid_t>(system_call(SYS_getpid)); }

}  // namespace tocsin::image
