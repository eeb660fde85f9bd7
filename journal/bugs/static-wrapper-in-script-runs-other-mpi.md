# Behind a static wrapper that only a script named, each rank ran alone

**Showed.** `job.sh` ran `./wrapper ./model`. The wrapper was linked statically and cleared the environment, and the model was built for MPICH. `-n 2` ran two jobs of one rank, with status 0.

**Cause.** The agent [looked for such a wrapper](unknown-outcome-passed-for-success.md) only on its own command line.

**Fix.** Until a rank joins the job, the preloaded library reports every command that a rank's processes execute, and the agent judges each as it does its own.
Once one is such a wrapper, the agent also looks among its descendants for a process that has an MPI library but not the job's variables (`agent/code/wrapper_watch.hpp`).
Either finding fails the job, if a rank then ends before any has joined.

**Rejected.** To fail whenever such a wrapper ran and no rank joined: `mpiexec rclone ...` and `mpiexec apptainer exec image hostname` are ordinary.
To follow the wrapper by ptrace or seccomp: both take the privileges from a setuid program, which container runtimes need.
To watch other MPIs' libraries by inotify: it does not say who opened them, and a library in a program's `DT_RPATH` is not known beforehand.

**Test.** The last three of tests/jobs/binaries/test_static_wrappers.py.

**Cost.** One datagram for each command that a rank's script runs before `MPI_Init`.

**Left.** If the wrapper's arguments do not name the MPI executable, and that ends between two looks, the job gets only a warning.
[Each start of a program](static-wrapper-runs-jobs-of-one.md) now brings a look.

Reproducers: static-wrapper-in-script-runs-other-mpi
