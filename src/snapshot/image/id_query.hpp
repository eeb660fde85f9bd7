// A restored process knows its own pid, and the old ids of its own threads. It asks the tracer for
// any other id.
#pragma once

#include <sys/types.h>

#include "snapshot/image/query_addresses.hpp"
#include "snapshot/image/system_call.hpp"

namespace tocsin::image {

// The kernel's ids are below this. A thread or a process that cannot go by its own goes by that
// plus a multiple of this.
inline constexpr pid_t id_limit = 1 << 22;

// A process asks by writing this to `IdQuery::address`. The tracer fills it in, and lets the call
// fail.
struct IdQuery {
  static constexpr int address = id_query_address;

  [[nodiscard]] static IdQuery ask(pid_t known) {
    IdQuery query{.known = known, .real = known % id_limit};
    system_call(SYS_write, address, &query, sizeof query);
    return query;
  }

  [[nodiscard]] static IdQuery ask_by_real(pid_t real) {
    IdQuery query{.known = real, .real = real, .is_by_real = true};
    system_call(SYS_write, address, &query, sizeof query);
    return query;
  }

  pid_t known = 0;
  pid_t real = 0;
  bool is_by_real = false;
  bool is_taken = false;  // Some restored thread on this host goes by that id.
};

}  // namespace tocsin::image
