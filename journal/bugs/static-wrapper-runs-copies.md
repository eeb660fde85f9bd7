# Behind a static wrapper that cleared the environment, each rank ran alone

**Showed.** A wrapper that was linked statically started the program with an environment of its own. `-n 2` ran two jobs of one rank, with status 0.

**Found by.** A check of the promises.

**Cause.** Such a wrapper runs none of [the code that puts the variables back](cleared-preload-runs-as-copies.md), so `MPI_Init` took the process for one that was started without `mpiexec`.

**Fix.** The process has still inherited its channel to the agent, which now bears a mark until it is claimed (`base/unclaimed_channel.hpp`). `MPI_Init` looks for that if the job's variables are gone.
A tool still runs alone after the rank's `MPI_Init`, or if its wrapper has unset `TOCSIN_CHANNEL`, which now withholds the descriptor too. A nested `mpiexec` does not pass it on.

**Test.** tests/jobs/binaries/test_static_wrappers.py.

**Cost.** Under `--protect` such a job fails in `MPI_Init`, and says why, since the settings for its images were in the environment. A tool on our MPI that such a wrapper runs
before the rank's program now joins the job, as it does behind any other wrapper.

**Left.** A program that was built for another MPI loads that one, so no code of ours runs in the wrapper or in the program (such a job [now fails](unknown-outcome-passed-for-success.md)).
To the agent it is a command that never calls `MPI_Init`, as `hostname` is. A wrapper that closes the descriptors as well leaves nothing to find.

Reproducers: static-wrapper-runs-copies
