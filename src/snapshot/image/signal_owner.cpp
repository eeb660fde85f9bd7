#include "snapshot/image/signal_owner.hpp"

#include <fcntl.h>

#include <algorithm>

#include "snapshot/image/raw.hpp"
#include "snapshot/image/start.hpp"

namespace tocsin::image {

using Kind = OpenFile::SignalOwner::Kind;

MaybeObstacle describe_signal_owner(OpenFile& file) {
  f_owner_ex owner{};
  if (raw::fcntl(file.number, F_GETOWN_EX, &owner) < 0) return std::nullopt;  // It has O_PATH.
  OpenFile::SignalOwner& saved = file.signal_owner;
  saved = {.pid = owner.pid, .signal = raw::fcntl(file.number, F_GETSIG)};
  if (owner.pid == 0) return std::nullopt;
  if (owner.type == F_OWNER_PGRP && owner.pid == system_call(SYS_getpgrp)) {
    saved.kind = Kind::own_group;
  } else if (owner.pid == start.pid || std::ranges::count(start.relatives, owner.pid) > 0) {
    saved.kind = owner.type == F_OWNER_PGRP  ? Kind::group
                 : owner.type == F_OWNER_PID ? Kind::process
                                             : Kind::main_thread;
  } else if ((file.status_flags & O_ASYNC) != 0) {
    return passing(
        "has descriptor {} send its signals to a single thread or to a process outside its rank "
        "({}), which cannot be saved; have the program make its own process the owner",
        file.number, owner.pid);
  }
  return std::nullopt;
}

void restore_signal_owner(const OpenFile& file, std::span<const NewPid> relatives) {
  const auto [kind, pid, signal] = file.signal_owner;
  if (signal != 0) raw::fcntl(file.number, F_SETSIG, signal);
  if (kind != Kind::nobody) {
    const f_owner_ex owner{
        .type = kind == Kind::main_thread ? F_OWNER_TID
                : kind == Kind::process   ? F_OWNER_PID
                                          : F_OWNER_PGRP,
        .pid = kind == Kind::own_group ? raw::call<SYS_getpgrp>() : new_pid_of(pid, relatives)};
    raw::fcntl(file.number, F_SETOWN_EX, &owner);
  }
  if ((file.status_flags & O_ASYNC) != 0)
    raw::fcntl(file.number, F_SETFL, raw::fcntl(file.number, F_GETFL) | O_ASYNC);
}

}  // namespace tocsin::image
