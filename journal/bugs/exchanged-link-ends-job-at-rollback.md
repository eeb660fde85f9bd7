# An exchanged symbolic link ended the job at a rollback

**Showed.** A rollback refused with "somebody else has changed" a name that the job itself had exchanged.

**Found by.** [The generated file jobs](../generated-file-jobs.md#counts), with seed 28287.

**Cause.** A link that the job has resolved counts as a way to an input once the job opens its target. Here the job had replaced the link in between, and a checkpoint had dropped the record of that. Any replacement would do.

**Fix.** A link that was resolved before the last checkpoint counts only if it still leads there.

**Test.** `test_protect_replaced_links.py`.

**Cost.** None.

Reproducers: `tests/history/run_generated.py --first 28287`
