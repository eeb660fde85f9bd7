# A moved rank's clean-up hides that it has missed an input

**Showed.** `for f in in/*.cfg; ...; rm -rf in` processed nothing on a spare, and the job ended with 0. So did `cp log log.old` and `test -f log && mv log log.old`, if the rank then wrote `log`.
A `chmod` of a file that the process has not listed fails in the same way.

**Found by.** A check of the fixes from outside (model-run).

**Cause.** A `stat` of a staged file that the new host lacks gives `ENOENT`. That [ends the job only if the name has not been replaced or removed](../own-views.md) by the next checkpoint, since `cp` and `rm -f` look first too.

**Fix.** Not fixed. Tried: to answer every `stat` of such a file from the survey, and to make a missing folder at the first look. All four cases then gave the right result or ended the job.
But it also ended two ordinary jobs that work today, with an earlier job's files on the first host: `test -f cache || make cache`, which then skipped the `make` and read the file, and `test -d work || mkdir work`. The change was not kept.

**Test.** [`cleanup-forgives-moved-ranks-missed-input`](../../tests/known_bugs/hosts/cleanup-forgives-moved-ranks-missed-input), which is expected to fail.
