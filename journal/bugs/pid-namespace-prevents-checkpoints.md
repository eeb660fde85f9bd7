# A rank in a pid namespace with the host's `/proc` was never saved

**Showed.** The job blamed a stopped rank. The reproducer is `pid-namespace-prevents-checkpoints`.

**Found by.** A reading of the code before 0.3.0 (model-run).

**Cause.** The rank tried to park its threads by the ids in `/proc`, and so never came to the tracer's check for containers.

**Fix.** It first compares its pid with that in `/proc`, and names the container, as for any other.

**Test.** `test_a_pid_namespace_with_the_hosts_proc_is_named` in `tests/jobs/protected_processes/test_protect_kernel_state.py`.

**Cost.** One call at each checkpoint.
