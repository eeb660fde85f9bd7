#include "preload/refused_writes.hpp"

#include <sys/stat.h>

#include <cstdio>

#include "base/refusal_report.hpp"
#include "base/stream_tables.hpp"
#include "preload/agent_socket.hpp"
#include "preload/stand_in.hpp"

namespace tocsin::preload {
namespace {

using StreamClose = int(FILE*);

constinit AgentSocket agent;
StreamClose* next_stream_close = nullptr;

void report() {
  const int saved_errno = errno;
  agent.ask();
  errno = saved_errno;
}

int close_stream(FILE* stream) {
  return static_cast<int>(report_if_refused(next_stream_close(stream)));
}

long sync_file(Next& next, auto... arguments) { return report_if_refused(next(arguments...)); }

}  // namespace

bool begin_reporting_refusals() {
  agent.find(refusal_socket_variable);
  if (!agent.is_found()) return false;
  next_stream_close = reinterpret_cast<StreamClose*>(::dlsym(RTLD_DEFAULT, "_IO_file_close"));
  replace_in_stream_tables(next_stream_close, close_stream);
  return true;
}

// Of a function that returns an int, only the low half of the register is defined.
long report_if_refused(long result) {
  if (static_cast<int>(result) == -1 && (errno == ENOSPC || errno == EDQUOT) && agent.is_found())
    report();
  return result;
}

void report_if_regular(int file) {
  struct stat status {};
  if (agent.is_found() && ::syscall(SYS_fstat, file, &status) == 0 && S_ISREG(status.st_mode))
    report();
}

TOCSIN_STAND_IN_FOR_LIBC(fsync, "2.2.5", sync_file)
TOCSIN_STAND_IN_FOR_LIBC(fdatasync, "2.2.5", sync_file)

}  // namespace tocsin::preload
