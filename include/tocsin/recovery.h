/* Repair and checkpoints: what a program needs to go on after a crash. See docs/recovery.md.
 *
 *   MPI_Init(&argc, &argv);
 *   tocsin_start(TOCSIN_REPAIR, "checkpoints", &comm);
 *   do {
 *     MPI_Comm_rank(comm, &rank), MPI_Comm_size(comm, &size);
 *     tocsin_protect((int64_t)size << 32 | rank, state, sizeof state);
 *     error = tocsin_restore(comm, &step);
 *     if (step == TOCSIN_NO_VERSION) step = 0, initialize(state);
 *     while (!error && step < steps) {
 *       error = advance(comm, state);
 *       if (!error && ++step % 100 == 0) error = tocsin_checkpoint(comm, step);
 *     }
 *   } while ((error = tocsin_recover(&comm, error)) == TOCSIN_AGAIN);
 *   MPI_Finalize();
 *
 * Each function returns MPI_SUCCESS, an MPI error code (such as MPIX_ERR_PROC_FAILED or
 * MPIX_ERR_REVOKED), or one of the negative codes below. None calls an error handler. Only one
 * thread at a time may be inside them.
 */
#ifndef TOCSIN_RECOVERY_H
#define TOCSIN_RECOVERY_H

#include <mpi.h>
#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

enum {
  TOCSIN_AGAIN = -1,        /* Recovery succeeded: restore, and run again. */
  TOCSIN_ERR_USAGE = -2,    /* A bad argument, or calls out of order. */
  TOCSIN_ERR_LOST = -3,     /* Some shard of the checkpoint has no good copy. */
  TOCSIN_ERR_MISMATCH = -4, /* The checkpoint lacks a protected block, or has it in another size. */
  TOCSIN_ERR_DISK = -5,     /* A disk failed or stalled. The last good checkpoint on it stays. */
  TOCSIN_ERR_SYSTEM = -6,   /* No memory for a checkpoint, or a replacement could not be started. */
  TOCSIN_ERR_GAVE_UP = -7   /* A rank had an error, MPI's or its own, that recovery cannot fix. */
};

/* What went wrong in the last call that returned a negative error, and what to do about it. */
const char* tocsin_error_text(void);

/* ---- Recovering the communicator ---- */

enum {
  TOCSIN_REPAIR = 1, /* Replace dead ranks: the size and the rank numbers stay. */
  TOCSIN_SHRINK = 2  /* Go on without them: the survivors keep their order. */
};

/* Call once, after MPI_Init, and use `*comm` in place of MPI_COMM_WORLD. It returns errors instead
 * of ending the job. A replacement runs the program from the top, and gets the repaired
 * communicator here; its own MPI_COMM_WORLD holds only itself.
 *
 * A death revokes `*comm`, and the communicators and windows derived from it. The info keys
 * mpi_error_range=operation and tocsin_revoke_derived=false turn that off.
 *
 * Checkpoints are flushed to `folder`, which may be shared or on each machine's own disk. Only one
 * run may use it at a time. With NULL or "" they are kept in memory only. Does not communicate. */
int tocsin_start(int policy, const char* folder, MPI_Comm* comm);

/* Collective. Call it when the work is done or as soon as a call has failed, with the outcome. If
 * `error` is not MPI_SUCCESS it revokes `*comm`, so that the other ranks' calls fail and they
 * get here too. All ranks then get the same result:
 *
 *   MPI_SUCCESS    Every rank finished. The last checkpoint was flushed, or a warning printed.
 *   TOCSIN_AGAIN   A rank died, or `*comm` was revoked. It has been freed and replaced by one with
 *                  the same info keys. Free what you derived from it, and derive that again.
 *   anything else  The repair failed, or a rank passed an error that no death or revoke explains:
 *                  one of those above, or else TOCSIN_ERR_GAVE_UP. Report it, and finalize. */
int tocsin_recover(MPI_Comm* comm, int error);

/* ---- Checkpoints ---- */

#define TOCSIN_NO_VERSION (-1)

/* Registers memory that this rank saves and restores as block `id`, replacing any with that id.
 * Ids are global: any rank may restore a block that any rank saved, whatever the rank count was.
 * Several ranks may protect one id if they hold the same bytes in it, which each checkpoint
 * checks. Local and cheap. */
int tocsin_protect(int64_t id, void* data, size_t size);

/* Forgets all protected blocks, as when the work is divided anew after a shrink. */
int tocsin_unprotect_all(void);

/* Collective, and required on each new communicator before its first checkpoint. Fills the
 * protected blocks from the newest complete version, in memory or else on disk, and stores it in
 * `*version`. If there is none, or on an error, `*version` is TOCSIN_NO_VERSION and the blocks are
 * untouched. It never goes back past a confirmed version, but fails with TOCSIN_ERR_LOST.
 * A job has one series of checkpoints: of two communicators with different ranks, the second to
 * ask gets TOCSIN_ERR_USAGE, unless it has the first one's rank 0. */
int tocsin_restore(MPI_Comm comm, int64_t* version);

/* The same, for a program that got TOCSIN_ERR_LOST and accepts any older complete version. */
int tocsin_restore_older(MPI_Comm comm, int64_t* version);

/* Collective. Copies the protected blocks into the node's memory as `version`, which is any number
 * from 0 up, the same at all ranks, such as the step. Replication and the flush to disk go on in
 * the background; the call waits only if the previous version is not yet confirmed in memory.
 * If three in a row could not be replicated, it saves nothing and fails with TOCSIN_ERR_SYSTEM. */
int tocsin_checkpoint(MPI_Comm comm, int64_t version);

enum {
  TOCSIN_IN_MEMORY = 1, /* Survives the loss of any two nodes, if a majority remains. */
  TOCSIN_ON_DISK = 2    /* Survives a power loss on all nodes. */
};

/* Waits until the version last saved or restored is confirmed at `level`. Any rank may call it. */
int tocsin_wait(MPI_Comm comm, int level);

/* ---- Status ---- */

enum {
  TOCSIN_ORIGINAL = 0,   /* There has been no recovery yet. */
  TOCSIN_SURVIVOR = 1,   /* This process lived through the last recovery. */
  TOCSIN_REPLACEMENT = 2 /* The last recovery started it. */
};

typedef struct tocsin_status {
  int64_t in_memory; /* The newest version confirmed in memory, or TOCSIN_NO_VERSION. */
  int64_t on_disk;   /* The newest that this job has confirmed on disk, or TOCSIN_NO_VERSION. */
  int role;
  int recoveries; /* The number of recoveries so far; the same at all ranks. */
} tocsin_status;

/* Local. The nodes learn of a confirmation at slightly different times. */
int tocsin_get_status(tocsin_status* status);

#ifdef __cplusplus
}
#endif

#endif
