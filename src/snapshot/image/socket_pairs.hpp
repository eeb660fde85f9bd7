// The kernel names a socket's peer only through a module that may be missing. So the tracer notes
// both ends of each socketpair(2) as the call returns, and a process that is being saved asks it.
// Only a connection through a listener needs the module.
#pragma once

#include <sys/types.h>
#include <sys/user.h>

#include <cstdint>
#include <functional>
#include <map>
#include <set>

#include "snapshot/image/inode.hpp"
#include "snapshot/image/query_addresses.hpp"

namespace tocsin::image {

// A process writes this to `PeerQuery::address`. The tracer fills it in, and lets the call fail.
struct PeerQuery {
  static constexpr int address = peer_query_address;

  Inode socket;
  Inode peer;  // All zero unless the asker's family has made the socket by socketpair(2).
};

// Whether the file with that inode number is the socket's own. False without the module. A process
// may call this while it is being saved.
[[nodiscard]] bool is_bound_to(Inode socket, std::uint64_t file_number);

// The tracer's notes, for one family.
class SocketPairs {
 public:
  // For a thread that is stopped as its socketpair(2) returns.
  void on_made(pid_t thread, const user_regs_struct& call);
  // For a thread that is stopped in a PeerQuery at `address`.
  void answer(pid_t thread, std::uint64_t address) const;

  // All zero if it is not known.
  [[nodiscard]] Inode peer_of(Inode socket) const;
  [[nodiscard]] bool is_of_pair(Inode socket) const { return peers_.contains(socket); }

  // The tracer does not see a socket being closed. Once the notes have grown much, this drops each
  // pair of which `list_open` gives neither end.
  void forget_closed(const std::function<std::set<Inode>()>& list_open);

 private:
  std::map<Inode, Inode> peers_;
  std::size_t kept_count_ = 0;  // By the last `forget_closed` that looked.
};

}  // namespace tocsin::image
