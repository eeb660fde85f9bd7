# A moved rank's clean-up hides that it has missed an input

**Showed.** `for f in in/*.cfg; ...; rm -rf in` processed nothing on a spare, and the job ended with 0. So did `cp log log.old` and `test -f log && mv log log.old`, if the rank then wrote `log`.
A `chmod` of a file that the process has not listed fails in the same way.

**Found by.** A check of the fixes from outside (model-run).

**Cause.** A `stat` of a staged file that the new host lacks gives `ENOENT`. That [ends the job only if the name has not been replaced or removed](../own-views.md) by the next checkpoint, since `cp` and `rm -f` look first too.

**Tried first.** To answer every `stat` of such a file from the survey, and to make a missing folder at the first look. All four cases then gave the right result or ended the job.
But it also ended two ordinary jobs that work today, with an earlier job's files on the first host: `test -f cache || make cache`, which then skipped the `make` and read the file, and `test -d work || mkdir work`. The change was not kept.

**Fix.** By [one rule](../own-views.md#one-rule), each look gets the first host's answer, and nothing is forgiven. Small files are made again, so both of those jobs go on.

**Test.** `test_a_moved_rank_gets_its_first_hosts_answers`, in `tests/jobs/protected_runs/test_protect_moved_answers.py`.
