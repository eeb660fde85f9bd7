# A finished step's results went with `$TMPDIR`

**Found by.** A model, testing as a user would.

**Showed.** The scheduler cleaned `$TMPDIR` between two allocations. The first stage was skipped, and its results never reached home.

**Cause.** A step that succeeded dropped the checkpoints that carried them.

**Fix.** Each node archives what it has left in such places before the step counts as finished, and a skip puts that back on each host. See [the design](../script-of-steps.md).

**Cost.** A copy of up to 1 GiB a node in the step's folder. Beyond that, a skip that misses a file is refused.

**Test.** `test_a_script_of_steps_leaves_what_the_plain_script_does`, and `test_each_host_gets_back_its_own_temporary_files`.
