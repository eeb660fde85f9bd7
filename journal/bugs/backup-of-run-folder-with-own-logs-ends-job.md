# A job that had read its own `--events` or `--output-dir` could not roll back

**Showed.** A wrapper copied the run's folder. The next rollback said that somebody else had changed `logs/node-0.out`.

**Found by.** A model, testing as a user would.

**Cause.** Only the standard streams of `mpiexec` were exempt from the check of inputs.

**Fix.** Every tracer gets [one list](../own-descriptors.md) of the runtime's files.

**Test.** `test_the_runtimes_own_logs_are_no_inputs_and_nobody_elses`, and `test_protect_generated_streams.py`.
