# A stopped launcher lost its input, though nobody had waited for it

**Showed.** The launcher was stopped for longer than `--outage-timeout`, while rank 0 computed. It was back before rank 0 read again, and yet that read ended the job.

**Found by** an attack on [the fix for a silent launcher](silent-launcher-holds-input.md), which had caused it.

**Cause.** The proxy cut the input for good after that much silence. It cannot see whether anybody reads.

**Fix.** The proxy cuts nothing. The agent puts the usual bait into rank 0's empty pipe, and reads it back when the launcher is heard again. Only one of the two can get that byte,
and the job ends only if the rank does.

**Test.** `test_a_launcher_that_was_stopped_while_no_input_was_needed_gives_the_rest` in `tests/jobs/launching/test_lost_input.py`.

**Cost.** A rollback starts the timeout again. The wait for the launcher is still named whenever the pipe is empty, even if rank 0 is not reading.

Reproducers: paused-launcher-cuts-unneeded-input
