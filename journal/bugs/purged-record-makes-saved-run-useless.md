# A purge of old files made a saved run useless

**Showed.** A scratch purge removed `.tocsin-job` during a long run. The stop gave 85, and the same command was then refused, since the checkpoint was "not this job's". The reproducer is `purged-record-makes-saved-run-useless`.

**Found by.** The outside check of 3982b716, on the operator's tools (model-run).

**Cause.** The record, the copy of the runtime and the journal's first files were written once, at the start.

**Fix.** Before each write to the folder a node looks at the record and one mark. It leaves all of them again if either has gone, and touches the folder's hidden files if either is an hour old. Each checkpoint touches the node's files in the journal likewise. `mpiexec` mends the copy of the runtime when the job starts, and when it has saved itself.

**Test.** `tests/jobs/protected_runs/test_protect_purges.py`.

**Cost.** Two `lstat` calls before each write to the folder, and one in the journal for each checkpoint.

**Left.** A journal's files are only kept young, and not made again: a node takes the loss of its own for being fenced.
