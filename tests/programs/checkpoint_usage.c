/* Unusual ways to use tocsin/recovery.h, mostly with no fault. Each is named by the first argument.
 */
#include <errno.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <tocsin/recovery.h>
#include <unistd.h>

static MPI_Comm comm;
static int rank, size;
static int64_t version;
static char memory[8 << 20];

static void check(int error) {
  if (error == MPI_SUCCESS) return;
  fprintf(stderr, "error %d: %s\n", error, tocsin_error_text());
  MPI_Abort(MPI_COMM_WORLD, 3);
}

/* The last rank is late, so the others begin to restore before its shard is in the store. */
static void restores_at_once(void) {
  const size_t bytes = rank == size - 1 ? sizeof memory : 8;
  check(tocsin_protect(rank, memory, bytes));
  check(tocsin_restore(comm, &version));
  for (int64_t step = 1; step <= 4; ++step) {
    memset(memory, (int)step, bytes);
    check(tocsin_checkpoint(comm, step));
    if (rank == size - 1 && step % 2) check(tocsin_wait(comm, TOCSIN_IN_MEMORY));
    check(tocsin_restore(comm, &version));
    if (rank == 0) printf("restored version=%d\n", (int)version);
  }
}

static void has_many_blocks(void) {
  static char cells[50000];
  for (size_t cell = 0; cell < sizeof cells; ++cell)
    check(tocsin_protect((int64_t)cell * size + rank, &cells[cell], 1));
  check(tocsin_restore(comm, &version));
  check(tocsin_checkpoint(comm, 1));
  if (rank == 0) check(tocsin_wait(comm, TOCSIN_IN_MEMORY));
  MPI_Barrier(comm);
}

static void saves_once(size_t bytes) {
  for (size_t at = 0; at < bytes; ++at) memory[at] = (char)rand();
  check(tocsin_protect(rank, memory, bytes));
  check(tocsin_restore(comm, &version));
  if (rank == 0) printf("restored version=%d\n", (int)version);
  check(tocsin_checkpoint(comm, 7));
}

/* Until the file `go` exists, the other ranks wait for rank 0 with their buffers reserved. */
static void saves_late(void) {
  check(tocsin_protect(rank, memory, 1 << 20));
  check(tocsin_restore(comm, &version));
  while (rank == 0 && access("go", F_OK) != 0) usleep(10000);
  check(tocsin_checkpoint(comm, 1));
}

/* The ranks from 1 up share block -1 from the second checkpoint on. The last differs in the third.
 */
static void shares_a_block(void) {
  int clock = 0;
  check(tocsin_protect(rank, &rank, sizeof rank));
  check(tocsin_restore(comm, &version));
  for (int step = 1; step <= 3; ++step) {
    clock = step + (step == 3 && rank == size - 1);
    check(tocsin_checkpoint(comm, step));
    if (rank == 0) printf("saved version=%d\n", step), fflush(stdout);
    if (rank > 0) check(tocsin_protect(-1, &clock, sizeof clock));
  }
}

/* The upper half goes first, and `halves` says how many take part. */
static void saves_in_halves(int halves) {
  MPI_Comm half = MPI_COMM_NULL;
  const int turn = rank < size / 2;
  MPI_Comm_split(comm, turn, rank, &half);
  check(tocsin_protect(0, &size, sizeof size));
  for (int now = 0; now < halves; ++now, MPI_Barrier(comm)) {
    if (now != turn) continue;
    check(tocsin_restore(half, &version));
    if (rank % (size / 2) == 0) printf("restored version=%d\n", (int)version);
    check(tocsin_checkpoint(half, 1));
    check(tocsin_wait(half, TOCSIN_ON_DISK));
  }
}

/* All ranks save, and then the upper half alone. */
static void saves_whole_then_half(void) {
  MPI_Comm half = MPI_COMM_NULL;
  saves_once(64);
  check(tocsin_wait(comm, TOCSIN_ON_DISK));
  MPI_Comm_split(comm, rank < size / 2, rank, &half);
  if (rank >= size / 2) check(tocsin_restore(half, &version));
}

/* The lower half saves, and the upper is refused. One rank dies, and then the upper asks first.
 */
static void asks_again_after_a_death(int victim) {
  tocsin_status status;
  check(tocsin_get_status(&status));
  check(tocsin_protect(0, &size, sizeof size));
  for (int pass = status.recoveries; pass < 2; ++pass) {
    MPI_Comm half = MPI_COMM_NULL;
    MPI_Comm_rank(comm, &rank);
    MPI_Comm_size(comm, &size);
    const int saves = rank < size / 2;
    MPI_Comm_split(comm, saves, rank, &half);
    for (int turn = 0; turn < 2; ++turn, MPI_Barrier(comm)) {
      if ((turn == pass) != saves) continue;
      const int error = tocsin_restore(half, &version);
      if (error != (saves ? MPI_SUCCESS : TOCSIN_ERR_USAGE)) MPI_Abort(comm, 4);
    }
    int all = 1;
    if (pass == 0) MPIX_Comm_agree(comm, &all);
    if (pass == 0 && rank == victim) raise(SIGKILL);
    if (pass == 0 && tocsin_recover(&comm, MPI_SUCCESS) != TOCSIN_AGAIN) MPI_Abort(comm, 5);
  }
}

/* The lower half saves. After a restart, the upper asks for the first time, and ahead of it. */
static void asks_first_after_a_restart(void) {
  MPI_Comm half = MPI_COMM_NULL;
  const int saves = rank < size / 2;
  MPI_Comm_split(comm, saves, rank, &half);
  check(tocsin_protect(0, &size, sizeof size));
  if (access("restarted", F_OK) != 0) {
    if (saves) check(tocsin_restore(half, &version));
    if (saves) check(tocsin_checkpoint(half, 1));
    if (saves) check(tocsin_wait(half, TOCSIN_IN_MEMORY));
    int all = 1;
    MPIX_Comm_agree(comm, &all);
    fclose(fopen("restarted", "w"));
    raise(SIGKILL);
  }
  if (!saves && tocsin_restore(half, &version) != TOCSIN_ERR_USAGE) MPI_Abort(comm, 4);
  MPI_Barrier(comm);
  if (saves) check(tocsin_restore(half, &version));
  if (rank == 0) printf("restored version=%d\n", (int)version);
}

static int is_disk_failing;

/* The library calls this in place of the C library's. */
ssize_t pwrite(int file, const void* bytes, size_t count, off_t offset) {
  if (!is_disk_failing) return syscall(SYS_pwrite64, file, bytes, count, offset);
  errno = EIO;
  return -1;
}

/* A rank that `fails` cannot write its first shard, which has to be in the spill folder. The
 * program counts on tocsin_wait to tell. */
static void cannot_write_a_shard(int fails) {
  tocsin_status status;
  int error = MPI_SUCCESS;
  for (size_t at = 0; at < 1 << 20; ++at) memory[at] = (char)rand();
  check(tocsin_protect(rank, memory, 1 << 20));
  do {
    check(tocsin_get_status(&status));
    is_disk_failing = fails && status.recoveries == 0;
    if ((error = tocsin_restore(comm, &version))) continue;
    tocsin_checkpoint(comm, 1);
    error = tocsin_wait(comm, TOCSIN_IN_MEMORY);
  } while ((error = tocsin_recover(&comm, error)) == TOCSIN_AGAIN);
  check(error);
}

/* No rank can write its second shard, as if all had one spill folder. The program does without. */
static void shares_a_failing_disk(void) {
  saves_once(1 << 20);
  is_disk_failing = 1;
  if (tocsin_checkpoint(comm, 8) != TOCSIN_ERR_SYSTEM) MPI_Abort(comm, 4);
  is_disk_failing = 0;
  check(tocsin_checkpoint(comm, 9));
  check(tocsin_wait(comm, TOCSIN_IN_MEMORY));
}

/* The last version has no room for its copies. Then a rank dies, and nobody restores. */
static void finishes_after_a_death(void) {
  int all = 1;
  saves_once(3 << 20);
  MPIX_Comm_agree(comm, &all);
  if (rank == 0) raise(SIGKILL);
  if (tocsin_recover(&comm, MPIX_ERR_PROC_FAILED) != TOCSIN_AGAIN) MPI_Abort(comm, 5);
}

/* The version has no room for its copies, so the last rank's shard is only on its node. That rank
 * dies, and its node is lost between two restores, as of sizes and then of blocks. */
static void restores_in_two_steps(void) {
  int all = 1, error = MPI_SUCCESS;
  saves_once(3 << 20);
  check(tocsin_restore(comm, &version)); /* By now the store has every shard. */
  MPIX_Comm_agree(comm, &all);
  if (rank == size - 1) raise(SIGKILL);
  for (error = MPIX_ERR_PROC_FAILED; (error = tocsin_recover(&comm, error)) == TOCSIN_AGAIN;) {
    int64_t first = 0;
    if ((error = tocsin_restore(comm, &first))) continue;
    if (rank == 0) printf("restored version=%d\n", (int)first), fflush(stdout);
    while (access("go", F_OK) != 0) usleep(10000);
    if (!(error = tocsin_restore(comm, &version)) && version != first) MPI_Abort(comm, 4);
  }
  check(error);
}

/* Only the first of these is flushed unasked. The communicator lacks rank 0. */
static void saves_on_derived(void) {
  MPI_Comm part = MPI_COMM_NULL;
  MPI_Comm_split(comm, rank > 0 ? 0 : MPI_UNDEFINED, rank, &part);
  if (rank == 0) return;
  check(tocsin_protect(rank, memory, 1 << 20));
  check(tocsin_restore(part, &version));
  if (rank == 1) printf("restored version=%d\n", (int)version);
  for (int step = 1; step <= 20; ++step) check(tocsin_checkpoint(part, step));
  MPI_Comm_free(&part);
}

/* `who` names those that save: "parents" and then "children" on their own worlds, "merged" on both.
 */
static void spawns(char** argv, const char* who) {
  MPI_Comm other = MPI_COMM_NULL, merged = MPI_COMM_NULL;
  MPI_Comm_get_parent(&other);
  const int is_child = other != MPI_COMM_NULL;
  if (strstr(who, is_child ? "children" : "parents")) saves_once(64);
  if (!is_child)
    MPI_Comm_spawn(argv[0], argv + 1, 2, MPI_INFO_NULL, 0, comm, &other, MPI_ERRCODES_IGNORE);
  if (is_child && rank == 1 && strstr(who, "dies")) raise(SIGKILL);
  if (!strstr(who, "merged")) return;
  MPI_Intercomm_merge(other, !is_child, &merged);
  check(tocsin_protect(rank, memory, 64));
  check(tocsin_restore(merged, &version));
  if (is_child && rank == 0) printf("restored version=%d\n", (int)version);
}

/* The only child dies, and the parents try to repair what they had merged with it. */
static void loses_its_only_child(char** argv) {
  MPI_Comm other = MPI_COMM_NULL;
  tocsin_status status;
  check(tocsin_get_status(&status));
  if (status.role == TOCSIN_REPLACEMENT) return;
  MPI_Comm_get_parent(&other);
  const int is_child = other != MPI_COMM_NULL;
  if (!is_child)
    MPI_Comm_spawn(argv[0], argv + 1, 1, MPI_INFO_NULL, 0, comm, &other, MPI_ERRCODES_IGNORE);
  MPI_Intercomm_merge(other, is_child, &comm);
  MPI_Comm_set_errhandler(comm, MPI_ERRORS_RETURN);
  int all = 1;
  MPIX_Comm_agree(comm, &all);
  if (is_child) raise(SIGKILL);
  const int error = tocsin_recover(&comm, MPI_SUCCESS);
  if (error != TOCSIN_AGAIN) check(error);
}

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  check(tocsin_start(strstr(argv[1], "shrinks") ? TOCSIN_SHRINK : TOCSIN_REPAIR, argv[2], &comm));
  MPI_Comm_rank(comm, &rank);
  MPI_Comm_size(comm, &size);
  if (strcmp(argv[1], "restores_at_once") == 0) restores_at_once();
  if (strcmp(argv[1], "has_many_blocks") == 0) has_many_blocks();
  if (strcmp(argv[1], "saves_little") == 0) saves_once(64);
  if (strcmp(argv[1], "saves_much") == 0) saves_once(3 << 20);
  if (strcmp(argv[1], "saves_late") == 0) saves_late();
  if (strcmp(argv[1], "shares_a_block") == 0) shares_a_block();
  if (strcmp(argv[1], "one_half") == 0) saves_in_halves(1);
  if (strcmp(argv[1], "two_halves") == 0) saves_in_halves(2);
  if (strcmp(argv[1], "whole_then_half") == 0) saves_whole_then_half();
  if (strcmp(argv[1], "on_derived") == 0) saves_on_derived();
  if (strcmp(argv[1], "only_child") == 0) loses_its_only_child(argv);
  if (strstr(argv[1], "asks_again")) asks_again_after_a_death(atoi(argv[3]));
  if (strcmp(argv[1], "asks_first") == 0) asks_first_after_a_restart();
  if (strcmp(argv[1], "cannot_write") == 0) cannot_write_a_shard(rank == size - 1);
  if (strcmp(argv[1], "only_last_can_write") == 0) cannot_write_a_shard(rank < size - 1);
  if (strcmp(argv[1], "none_can_write") == 0) shares_a_failing_disk();
  if (strcmp(argv[1], "shrinks_at_the_end") == 0) finishes_after_a_death();
  if (strcmp(argv[1], "shrinks_in_two_steps") == 0) restores_in_two_steps();
  if (strcmp(argv[1], "spawns") == 0) spawns(argv, argv[3]);
  check(tocsin_recover(&comm, MPI_SUCCESS));
  return MPI_Finalize();
}
