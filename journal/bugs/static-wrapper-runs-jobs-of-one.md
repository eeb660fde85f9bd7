# Behind a slow static wrapper, short ranks ran as jobs of one

**Showed.** The wrapper took 6 s, cleared the environment, and itself chose a short program for MPICH. The job exited with 0 and a warning. The reproducer is `static-wrapper-runs-jobs-of-one`.

**Found by.** The outside check of 3982b716, on the operator's tools (model-run).

**Cause.** By then the agent looked for such a program only every 750 ms.

**Fix.** inotify tells the agent when the dynamic linker is opened, as it is at each start of a program on the machine. That does not say by whom, so it only sets the looks back to 2 ms apart. To fail whenever no rank has joined was rejected again, since `mpiexec rclone ...` is ordinary.

**Test.** `test_so_does_one_that_is_slow_to_start_a_short_program` in `tests/jobs/binaries/test_static_wrappers.py`.

**Cost.** Until a rank joins, a job with such a wrapper has its processes looked at up to 500 times a second while programs keep starting.

**Left.** A program with a dynamic linker of its own, as in a container, is found only by the timed looks. Any is missed if the agent gets no core for all of its life.
