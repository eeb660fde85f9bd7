# A brief cut at the end lost the result

**Showed.** The launcher was cut off from rank 0's host for 4 s as the job ended. It exited with 0, and printed neither the result nor a note.

**Found by.** The review of b32fbab.

**Cause.** It gave up on all hosts after 5 s of silence, and TCP's next resend came after 6.

**Fix.** A host's last report lists the evicted nodes. The launcher waits for every other host up to `--outage-timeout`, and says so after 10 s. If one never reports,
it is named, and status 0 becomes 1 unless there is an `--output-dir`. One host's report of an end that was not agreed no longer starts that clock, nor outranks an agreed one.

**Test.** In `tests/jobs/launching/test_launcher_links.py`: `test_the_last_output_is_awaited_through_a_cut` and `test_output_that_never_comes_fails_the_job`.

**Cost.** A host that dies between its last vote and its last report holds `mpiexec` for `--outage-timeout`, or for 15 s if the job has failed or was saved. `Ended` has two more fields.

Reproducers: brief-cut-loses-last-output
