// A program that uses MPI as irregularly as it can, and records each call and its result. It checks
// nothing itself: tests/history/check.py does that.
//
// An era is the life of one communicator from tocsin_start or tocsin_recover, and is made of
// rounds. Every rank makes every call of a round whatever errors it gets, so that another rank's
// revoke does not hide a call that hangs on a dead peer. An agreement ends the round, and perhaps
// the era.
#pragma once

#include <mpi.h>

#include <array>
#include <deque>
#include <functional>
#include <string>
#include <vector>

#include "buffer.hpp"
#include "log.hpp"
#include "random.hpp"

namespace history {

struct Options {
  std::string records;
  std::string checkpoint_folder;
  std::uint64_t seed = 1;
  int run = 0;
  int round_ms = 10;
  int largest = 64 << 20;
  int checkpoint_every = 4;
  int blocks = 1021;
  int block_scale = 1;
  int die_every = 0;
  std::string bulk_collective;
  int bulk_bytes = 0;
  bool shrink = false;
  bool float_sums = false;
  bool default_revokes = false;
};

// Records name a communicator by its slot. Slot 0 is the era's, and the rest are made from it.
struct Group {
  int slot = 0;
  MPI_Comm comm = MPI_COMM_NULL;
  int rank = 0;
  int size = 0;
  int color = 0;
};

struct Client {
  Client(const Options& chosen, const std::string& path) : options(chosen), log(path) {}

  // Reacts to the outcome of a call on `group`: see the flags below.
  void note(const Group& group, Outcome outcome);
  void revoke(const Group& group) const;
  // Records and acknowledges the deaths in `group`, and returns their ranks.
  std::vector<int> acknowledge_deaths(const Group& group);

  // Poisons a buffer whose call has completed. If the call failed, keeps it to detect late writes.
  void retire(Buffer buffer, Outcome outcome);
  void inspect_retired(std::size_t keep);

  const Options& options;
  Log log;
  std::array<Group, 4> groups;
  // In this round, a rank that learns of a death revokes all its communicators.
  bool revokes_at_once = false;
  // In this round, a rank that gets an error waits for its priority boost to end.
  bool awaits_priority_drop = false;
  bool saw_fault = false;       // This rank will vote to end the era.
  bool will_be_killed = false;  // A timer is about to kill this process.
  std::deque<Buffer> retired;
};

// All ranks pass a generator in the same state to each of these functions.

// Messages on all groups at once. `midway` runs while some are under way and some not yet sent.
void exchange_messages(Client& client, Random random, const std::function<void()>& midway);
void run_collective(Client& client, const Group& group, Random random);
// Enough short allreduces in a row that a node's ranks switch to shared-memory reduction.
void run_short_sums(Client& client, const Group& group, Random random);
// The collective that --bulk names, with --bulk-bytes in each block.
void run_bulk_collective(Client& client, const Group& group, Random random);
void run_float_sums(Client& client, const Group& group, Random random);
void run_barrier(Client& client, const Group& group);
// Returns the union of all ranks' vote flags, or all bits set if the agreement reports a death.
int agree(Client& client, const Group& group, int vote_flags, Random random);
void create_group(Client& client, Group& group, Random random);
void free_group(Client& client, Group& group);

// Returns the code to pass to tocsin_recover.
int run_era(Client& client, MPI_Comm comm, int era);

}  // namespace history
