# Rank 0 waited for a dead launcher's input, unnamed and without end

**Showed.** The launcher's machine fell silent before the end of its standard input. Rank 0 stayed in `read` until sshd gave up, which takes hours.

**Found by** reading [the fix for a lost launcher's input](restart-loses-standard-input.md).

**Cause.** Only a closed connection cut the input.

**Fix.** The wait is named after 10 s of silence. After `--outage-timeout` more, the input is cut as if the connection had closed: a rank that needs more ends the job, and any other goes on.

**Test.** `test_the_wait_for_a_silent_launchers_input_is_named_and_ends` in `tests/jobs/launching/test_lost_input.py`.

**Cost.** A launcher that was stopped for longer than that could give no more input afterwards, until [a later fix](paused-launcher-cuts-unneeded-input.md).
