# A filter behind the program was killed before it had written the results

**Showed.** With `exec ./model > >(filter >results)`, a filter that needed 2 s after its input had ended was killed. The status
was 0, and there were no results.

**Found by.** The review of b32fbab.

**Cause.** Whatever the ranks left running got half a second.

**Fix.** A leftover that reads a pipe of the job's making, on its standard input or by name, is waited for
(`agent/children/leftovers.hpp`). The others are killed as before, which also ends the input of a filter that they held open. The
wait is reported after 10 s. If nothing is busy for `--outage-timeout`, the filter is killed and the job fails, naming it.

An attack on the first fix found that a monitor which had been started from a here-document passed for a filter. So a pipe that
has no writer when the ranks are in `MPI_Finalize` does not count.

**Test.** `test_a_filter_that_a_wrapper_has_left_is_waited_for` and the test after it, in tests/jobs/launching/test_lost_output.py.

**Cost.** A daemon that reads a pipe of the ranks' and never exits holds the job's end for `--outage-timeout`, and then fails it.

A background step that reads no pipe has [its own page](background-step-killed-at-end.md).

Reproducers: output-filter-killed-at-end
