#include "snapshot/family/relative.hpp"
#include "base/descriptor.hpp"
#include "snapshot/family/holdings.hpp"

#include <fcntl.h>
#include <sys/socket.h>
#include <sys/stat.h>

#include "snapshot/family/exchange.hpp"
#include "snapshot/family/forked_library.hpp"
#include "snapshot/image/interrupted_call.hpp"
#include "snapshot/image/parking.hpp"
#include "snapshot/image/proc.hpp"
#include "snapshot/image/start.hpp"
#include "snapshot/image/unblocked_call.hpp"

namespace tocsin::snapshot::family {
namespace {

using Kind = Exchange::Kind;

Exchange exchange;
image::SignalAction previous_action;
image::ParkStack* armed_stack = nullptr;
std::array<std::byte, 32 << 10> stack_for_arming;
bool is_forked_from_rank = false;
int library_channel = -1;
ForkedLibrary forked_library;
std::array<MovedRegion, moved_regions_max + 1> moved_regions;

Kind report(const image::Obstacle& obstacle) {
  exchange.set_text(obstacle.text);
  return exchange.ask(obstacle.may_pass ? Kind::postponed : Kind::refused);
}

// A script must not see its program fail in a restore: it would go on, and tidy up.
void await_rank(std::span<const int> passed) {
  const Descriptor gate(passed[passed_gate]);
  char byte = 0;
  image::system_call(SYS_write, Descriptor(passed[passed_report]).get(), &byte, 1);
  const ssize_t size =
      TEMP_FAILURE_RETRY(::recv(gate.get(), moved_regions.data(), sizeof moved_regions, MSG_PEEK));
  if (size <= 0) image::system_call(SYS_tkill, image::real_pid(), SIGKILL);
  forked_library.map_again(std::span(moved_regions).first(size / sizeof(MovedRegion)),
                           Descriptor(passed[passed_moved_regions]).get());
}

// Returns the tracer's next order.
Kind save() {
  Briefing& briefing = exchange.briefing;
  exchange.note_briefing();
  std::span<const image::Inode> shared;
  if (const auto obstacle = examine_holdings(briefing, shared)) return report(*obstacle);
  if (is_forked_from_rank) {
    if (const auto obstacle = forked_library.find_mappings()) return report(*obstacle);
  }
  const int shard = image::raw::open(briefing.file.data(), O_WRONLY | O_CLOEXEC);
  if (shard < 0) return report(image::cannot("open ", briefing.file.data()));

  // The channel is the rank's. A relative has it only because it was inherited.
  struct stat status {};
  const int channel = library_channel >= 0 ? library_channel : briefing.endowment.channel;
  const bool has_channel =
      ::fstat(channel, &status) == 0 &&
      image::start.inherited_as({status.st_dev, status.st_ino}, -1) == briefing.endowment.channel;
  const image::Saved saved = image::save({.image = {shard, briefing.end}},
                                         {.descriptors = {&channel, has_channel ? 1U : 0U},
                                          .omitted = forked_library.mappings(),
                                          .shared = shared});
  ::close(shard);
  switch (saved.kind) {
    case image::Saved::Kind::written:
      briefing.end = saved.tally.end;
      briefing.unshared += saved.tally.unshared;
      return exchange.ask(Kind::saved);
    case image::Saved::Kind::refused:
      return report(saved.obstacle);
    case image::Saved::Kind::restored:
      if (has_channel && channel == library_channel)
        image::raw::call<SYS_dup3>(saved.passed[passed_ranks_channel], channel, O_CLOEXEC);
      ::close(saved.passed[passed_ranks_channel]);
      await_rank(saved.passed);
  }
  return Kind::go_on;
}

void on_park_signal(int, siginfo_t* info, void* context) {
  image::set_action(image::park_signal, previous_action);
  const int saved_errno = errno;
  auto& interrupted = *static_cast<ucontext_t*>(context);
  image::ParkStack& stack = *armed_stack;
  stack.enter(interrupted);
  image::InterruptedCall call(*info, interrupted, stack.notes().stack_pointer);
  image::start.pid = image::real_pid();  // It may be a fork of the process that loaded this.
  image::MaybeObstacle obstacle = image::check_own_thread(interrupted, stack.notes().fatal_handler);
  if (!obstacle) obstacle = image::park_threads();
  if (!obstacle && is_forked_from_rank) ForkedLibrary::close_descriptors(library_channel);
  Kind order = obstacle ? report(*obstacle) : exchange.ask(Kind::parked);
  while (order == Kind::save) order = save();
  image::resume();
  errno = saved_errno;
  if (call.is_abandoned()) {
    stack.leave();
    image::abandon_unblocked_call(interrupted);
  }
  call.finish();
  stack.leave();
}

// Installs that handler, for one signal. The C library may want the signal for itself afterwards.
// Returns the stack for the signal, or null if there is no memory.
image::ParkStack* arm() {
  armed_stack = image::ParkStack::take(image::real_pid());
  if (armed_stack == nullptr) return nullptr;
  previous_action = image::action_of(image::park_signal);
  image::handle_park_signal(on_park_signal);
  return armed_stack;
}

}  // namespace

void put_up_doorplate() {
  auto* wanted = reinterpret_cast<void*>(Doorplate::address);
  void* page =
      ::mmap(wanted, image::page_size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (page != wanted) return void(::munmap(page, image::page_size));  // Its parent had one.
  *static_cast<Doorplate*>(page) = {Doorplate::valid, reinterpret_cast<std::uint64_t>(arm),
                                    reinterpret_cast<std::uint64_t>(stack_for_arming.end())};
}

void on_forked_from_rank(int channel) {
  library_channel = channel;
  is_forked_from_rank = true;
  put_up_doorplate();
}

}  // namespace tocsin::snapshot::family
