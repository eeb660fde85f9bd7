# With several nodes, the output of `mpiexec` counted as somebody else's change

**Showed.** The job appended to `run.log`, which was also the output of `mpiexec`. The first rollback ended it.

**Found by.** A model, testing as a user would.

**Cause.** A tracer knew that file only as its own descriptor 1, which is a pipe if there are several nodes.

**Fix.** Every tracer gets [one list](../own-descriptors.md) of the runtime's files.

**Cost.** The job's own lines in that log are not taken back, as with one node.

**Test.** `test_the_runtimes_own_logs_are_no_inputs_and_nobody_elses`, and `test_protect_generated_streams.py`.
