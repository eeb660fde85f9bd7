#include <tocsin/recovery.h>

#include <chrono>
#include <csignal>
#include <ctime>
#include <filesystem>
#include <thread>
#include <utility>

#include "client.hpp"
#include "state.hpp"

namespace history {
namespace {

// `agree` sets the bits in between at random.
enum VoteFlag { fault = 1, stop = 2, bulk = 1 << 20 };

// A kernel timer kills the process at an arbitrary point: in a copy, an agreement or a repair.
void die_after(Client& client, int microseconds) {
  if (std::exchange(client.will_be_killed, true)) return;
  client.log.write("doomed");
  if (microseconds == 0) std::raise(SIGKILL);
  sigevent event{};
  event.sigev_notify = SIGEV_SIGNAL;
  event.sigev_signo = SIGKILL;
  timer_t timer;
  const itimerspec when{.it_value = {.tv_nsec = 1000L * microseconds}};
  timer_create(CLOCK_MONOTONIC, &event, &timer);
  timer_settime(timer, 0, &when, nullptr);
}

// The last few ranks are spared, or a job that shrinks would soon have none.
bool is_time_to_die(const Client& client, Random& random) {
  return random.one_in(client.options.die_every) && client.groups[0].size > 8;
}

// One member revokes, or all do at once. A lone revoker may die as it revokes.
void revoke_on_purpose(Client& client, const Group& group, Random random) {
  if (group.comm == MPI_COMM_NULL) return;
  if (random.one_in(4)) return client.revoke(group);
  if (random.below(group.size) != group.rank) return;
  if (is_time_to_die(client, random)) die_after(client, 1 + random.up_to(200));
  client.revoke(group);
}

void run_collectives(Client& client, const Group* revoked_group, Random random) {
  for (const Group& group : client.groups) {
    if (group.comm == MPI_COMM_NULL) continue;
    Random own = random.fork(group.slot).fork(group.color);
    if (!own.one_in(3)) run_collective(client, group, own.fork(0));
    if (group.slot != 0 && own.one_in(6)) agree(client, group, 0, own.fork(1));
    if (own.fork(2).one_in(40)) run_short_sums(client, group, own.fork(3));
    if (client.options.float_sums && (group.slot == 0 || own.fork(4).one_in(4))) {
      run_float_sums(client, group, own.fork(5));
    }
    // Once a member has seen the revoke, only the notice can release the others from this barrier.
    if (own.one_in(8) || &group == revoked_group) run_barrier(client, group);
  }
}

void run_round(Client& client, Random random) {
  const Group& all = client.groups[0];
  if (is_time_to_die(client, random) && random.fork(0).below(all.size) == all.rank) {
    die_after(client, random.fork(1).up_to(20'000));
  }

  // The group that is revoked is also the next to be replaced, so that its id is soon used again.
  Group& replaced = client.groups[1 + random.below(std::ssize(client.groups) - 1)];
  const Group* target = random.one_in(100) ? &all : random.one_in(3) ? &replaced : nullptr;
  exchange_messages(client, random.fork(2), [&] {
    if (target != nullptr) revoke_on_purpose(client, *target, random.fork(3));
    // Some ranks stay outside MPI, and notices must spread without their help.
    if (Random own = random.fork(4).fork(all.rank); own.one_in(8)) {
      std::this_thread::sleep_for(std::chrono::microseconds(own.up_to(5000)));
    }
  });
  run_collectives(client, target, random.fork(5));

  free_group(client, replaced);
  create_group(client, replaced, random.fork(6));
  // This notice may arrive before the other members have finished creating the group.
  if (random.one_in(6)) revoke_on_purpose(client, replaced, random.fork(7));
  // Creation may have failed at other members, which will then never enter this barrier.
  if (random.one_in(2) && replaced.comm != MPI_COMM_NULL) run_barrier(client, replaced);
}

int save_sometimes(const Client& client, State& state, int round, Random random) {
  const int every = client.options.checkpoint_every;
  if (every == 0 || round == 0 || (round - 1) % every != 0) return MPI_SUCCESS;
  const int code = state.save();
  const Group& all = client.groups[0];
  if (code != MPI_SUCCESS || random.below(4 * all.size) != all.rank) return code;
  const bool to_disk = !client.options.checkpoint_folder.empty() && random.one_in(2);
  return state.wait(to_disk ? TOCSIN_ON_DISK : TOCSIN_IN_MEMORY);
}

}  // namespace

int run_era(Client& client, MPI_Comm comm, int era) {
  const Options& options = client.options;
  Group& all = client.groups[0];
  all.comm = comm;
  MPI_Comm_rank(comm, &all.rank);
  MPI_Comm_size(comm, &all.size);
  client.log.write("era", era, all.rank, all.size);
  client.saw_fault = false;

  State state(client, era);
  int code = options.checkpoint_every > 0 ? state.restore() : MPI_SUCCESS;
  int vote_flags = 0;
  for (int round = 0; (vote_flags & (fault | stop)) == 0; ++round) {
    const auto began = std::chrono::steady_clock::now();
    Random random = Random(options.seed).fork(era).fork(round);
    client.log.write("round");
    client.revokes_at_once = random.one_in(3);
    client.awaits_priority_drop = random.fork(3).one_in(8);
    if (code == MPI_SUCCESS) code = save_sometimes(client, state, round, random.fork(0));
    run_round(client, random.fork(1));
    if (vote_flags & bulk) run_bulk_collective(client, all, random.fork(4));
    client.inspect_retired(32);
    const std::int64_t confirmed = state.observe();

    if (client.saw_fault) client.acknowledge_deaths(all);
    const bool stopping = std::filesystem::exists(options.records + "/stop");
    const bool is_loaded = std::filesystem::exists(options.records + "/bulk");
    vote_flags = (client.saw_fault ? fault : 0) | (stopping ? stop : 0) | (is_loaded ? bulk : 0);
    vote_flags = agree(client, all, vote_flags, random.fork(2));
    if (vote_flags & fault) break;
    if (all.rank == 0) Log(options.records + "/progress").write("round", era, all.size, confirmed);
    std::this_thread::sleep_until(began + std::chrono::milliseconds(options.round_ms));
  }

  for (Group& group : client.groups) {
    if (group.slot != 0) free_group(client, group);
  }
  state.observe();
  if (code < 0) return code;
  if (vote_flags & fault) return MPIX_ERR_REVOKED;
  // A death after MPI_Finalize would rightly fail the job.
  if (client.will_be_killed) std::raise(SIGKILL);
  return MPI_SUCCESS;
}

}  // namespace history
