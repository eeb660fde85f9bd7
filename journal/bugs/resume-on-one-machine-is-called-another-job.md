# A resume on one machine was called another job

**Showed.** A run that was begun on four nodes went on with two `--hosts`. With none, or with other `--local-nodes`, the only advice was to start afresh.

**Cause.** The run's blocks of ranks were taken from its record only if a list or a scheduler gave the hosts.

**Fix.** They are always taken from there. A command that differs only in its number of ranks is told the right `-n`.

**Test.** `test_the_same_number_of_ranks_goes_on_however_it_is_launched` in `tests/jobs/protected_runs/test_protect_steps.py`.

**Left.** A run that 0.3 has stored goes on under that release, and so still needs its `--local-nodes`.
