// A libfabric.so.1 for tests, which plays a real provider between processes on one machine. It
// aborts a rank that breaks one of that provider's rules, after a line that begins `violation:`.
//
//   CHECKED_PROVIDER   verbs, efa, cxi or psm3. offers.cpp has their modes and limits.
//   CHECKED_RELEASE    1 or 2: the major version of libfabric. The default is 2.
//   CHECKED_LOSE=N     One operation in N has no effect. A lost read never completes.
//   CHECKED_DELAY=N    One in N waits for up to 20 ms, while later ones pass it.
//   CHECKED_FAIL=N     One in N ends with an error.
//   CHECKED_CORRUPT=N  One in N has a bit of its last byte flipped.
//   CHECKED_BUSY=N     One read in N is answered with FI_EAGAIN.
//   CHECKED_PINNED=N   No more than N bytes can be registered at once, as under `ulimit -l`.
//   CHECKED_KEYS_OUTLIVE=1  A closed region stays readable, whatever the manual says.
//
// No read makes progress while the file `hold` exists. A line `provider KEY=VALUE...` gives the
// rank's `Counts`, ten times a second while it polls, and at its exit.
//
// Messages go through Unix sockets. A read is a process_vm_readv, so, as with a real card, it needs
// no help from its target.
#pragma once

#include <rdma/fabric.h>
#include <rdma/fi_cm.h>
#include <rdma/fi_domain.h>
#include <rdma/fi_endpoint.h>
#include <rdma/fi_errno.h>
#include <rdma/fi_rma.h>

#include <array>
#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

namespace checking {

// What closing a memory region does to a peer's reads.
enum class Closing : std::uint8_t { stops_all_reads, stops_new_reads, stops_nothing };

struct Profile {
  std::string_view name;
  const char* layers;
  std::array<const char*, 2> devices;
  std::uint64_t mode;
  int mr_mode;
  std::size_t inject_size;
  std::size_t transmit_depth;
  std::size_t key_size;
  Closing closing;
  bool error_breaks_connection = false;  // Until the peer's address is removed.
  bool has_network_ids = false;          // Endpoints reach each other only within one.
};
const Profile& profile();
// `profile().closing`, unless a cache of registrations keeps closed keys valid.
Closing effect_of_closing();

struct Counts {
  long endpoints = 0;
  long injects = 0;
  long sends_in_a_row = 0;  // With injects, since the last error or the last endpoint's closing.
  long copied_bytes = 0;    // By sends and injects.
  long read_bytes = 0;
  long refused_reads = 0;  // Their key was not valid.
  long registrations = 0;  // For reads, at the end that posts them.
  long readable = 0;       // Regions that a peer could read now.
  long addresses = 0;      // In the address table now.
  long device = 0;         // The index of the last one opened.
  long network = 0;        // Its Slingshot VNI.
};
inline Counts counts;
void print_counts();

// Aborts unless the rule `holds`.
void require(bool holds, const char* rule);
long setting(const char* variable, long otherwise = 0);
// In a restored rank, getpid gives the pid from before the restore.
std::int64_t own_pid();

// What a card knows of a registered region. Peers read these from the owner's memory.
struct KeyEntry {
  enum class State : std::uint64_t { unused, open, closed };
  State state = State::unused;
  std::uint64_t serial = 0;
  std::uint64_t key = 0;
  std::uint64_t access = 0;
  std::uintptr_t start = 0;
  std::size_t size = 0;
  std::uint64_t page_frame = 0;  // Of the region's middle byte, when it was registered.
};
struct KeyTable {
  std::uint64_t endpoint = 0;  // The open endpoint's id, or 0.
  std::array<KeyEntry, 2048> entries;
};

// An endpoint's address.
struct Name {
  std::uint64_t endpoint = 0;
  std::int64_t pid = 0;
  const KeyTable* keys = nullptr;
  std::uint64_t network_id = 0;
};

struct Domain : fid_domain {
  KeyTable keys;
  std::uint64_t network_id = 0;
  std::size_t message_max = 0;
  std::size_t pinned_bytes = 0;
  int children = 0;
  int bound_regions = 0;
};

// regions.cpp
struct Region : fid_mr {
  Domain* domain = nullptr;
  KeyEntry* entry = nullptr;
  int pinning_pipe = -1;
  int operations = 0;  // Local ones that have not completed.
  bool is_bound = false;
  bool is_enabled = false;
};
extern fi_ops_mr region_calls;
// Checks the descriptor of an operation's local buffer. Returns null if none is needed or given.
Region* check_descriptor(void* descriptor, const void* bytes, std::size_t size,
                         std::uint64_t access);

struct RemoteRange {
  Name owner;
  std::uint64_t key = 0;
  std::uint64_t address = 0;
  std::size_t size = 0;
};
// The owner's entry for the range's key, in any state, if the owner's endpoint is open.
std::optional<KeyEntry> look_up(const RemoteRange& range);
// The bytes, unless the owner's card would refuse. `at_start` is `look_up` when the read was
// posted.
std::optional<std::vector<char>> fetch(const RemoteRange& range,
                                       const std::optional<KeyEntry>& at_start);

// endpoint.cpp
extern fi_ops_domain domain_calls;

// The object of which `handle` is the first member.
template <typename Object>
Object& as(auto* handle) {
  return *reinterpret_cast<Object*>(handle);
}

}  // namespace checking
