# A rollback undid a line that the caller had written among the job's

**Showed.** A batch script and its job, on two `--local-nodes`, wrote to one log by a descriptor (`exec 4>log`). A rollback removed the script's line, and the status was 0.

**Found by.** A tester of promise 19.

**Cause.** Once nodes have often taken turns at a file, only the count of bytes shows somebody else's. A write at an offset accounted for all up to its end, and
the caller had moved that offset.

**Fix.** A write at an [inherited offset](offset-moved-by-job-or-caller.md) that leaves no hole counts as appended, so it accounts only for its own bytes. If the file's size
is the same afterwards, it accounts for none, or a record that is often rewritten would vouch for an outsider's line.

**Tried.** To tell from the offset and the size, before the call, that a write lies inside the file. Behind another rank's long write a short one only seems to, and testers
found the job's own bytes taken for an outsider's.

**Test.** `test_a_line_that_the_caller_writes_among_those_of_several_nodes_is_not_undone` and the three tests after it, in `tests/jobs/protected_files/test_protect_inherited_files.py`.

**Cost.** That rollback now ends the job and names the file, as it does with one node or with `>>`. `--protect-ignore` cures that. One more `statx` for each such write.

**Left.** By reading: after so many turns, an edit in place that the job has since written after is missed, as it is on a file server. And bytes that are both appended at the offset and written by `pwrite` count twice, and can vouch for as many of an outsider's.

Reproducers: callers-line-undone-in-shared-log, rewritten-record-hides-outsiders-line, node-lost-in-shared-log-blames-somebody, two-ranks-a-node-in-shared-log-blames-somebody
