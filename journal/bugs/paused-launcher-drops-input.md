# A pause of the launcher dropped part of the input

**Showed.** Ctrl-Z or `scontrol suspend` cut up to 64 KiB out of the middle of piped input, with status 0.

**Found by.** The outside check of 3982b716, on the operator's tools (model-run). Its reproducer is `paused-launcher-drops-input`.

**Cause.** A stop makes a blocked write return what it has written so far, and the launcher took that for all. It also took a failed read for the end, and so did the agents' spool.

**Fix.** The write loops. A failed read counts as a cut, so a rank that reads that far ends the job.

**Test.** `test_a_pause_of_the_launcher_drops_no_input`.

**Cost.** None.
