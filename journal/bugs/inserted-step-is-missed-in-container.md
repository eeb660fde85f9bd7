# A step that was put in was missed in a container

**Found by.** A model, testing as a user would.

**Showed.** The script was process 1. A new step ran before a finished one, which was skipped with its old result.

**Cause.** The walk over a step's callers stopped above process 1.

**Fix.** It includes that process. See [the design](../script-of-steps.md).

**Cost.** None.

**Test.** `test_a_step_that_is_put_in_is_seen_if_the_script_is_a_containers_first_process`.
