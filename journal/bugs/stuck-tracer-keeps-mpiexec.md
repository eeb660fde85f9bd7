# `mpiexec` waited for as long as a tracer was stuck

**Showed** The file server of a protected job stopped answering, and SIGINT did not end `mpiexec`. It took a server that had already read a request of the tracer's,
so `test_sigint_ends_a_job_whose_tracers_wait_for_a_disk` failed only on a rare run, when the server was slow to act on its SIGSTOP.

**Found by.** CI.

**Cause** SIGKILL does not reach a process that waits for the answer to such a request. `end_children` gave up on its children only if all of them were in that state.
But what a stuck tracer traces becomes a zombie that only the tracer can let go of, and the first process of a pid namespace sleeps until those zombies have gone.

**Fix** A killed child that cannot run is held up, whatever it waits for. Once two looks in a row find the same children all held up, `mpiexec` names those that are stuck in the kernel, and exits.

**Test** `test_sigint_ends_a_job_whose_tracer_cannot_be_killed` in `tests/jobs/protected_jobs/test_protect_stalls.py`, whose server stops with a request in hand. The test that first failed is unchanged.
With that server, it too failed on the old code with the same backtrace, and passed on the new.

**Cost** 0.1 s more before `mpiexec` gives up on a stuck process.
