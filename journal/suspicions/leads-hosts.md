# Leads about hosts, joins and moves

These came from the outside check of 3982b716 (model-run). "Ran" means one run of one scenario.

| Lead | Verdict |
|---|---|
| A rank works in an empty `$TMPDIR` that the new host lacks | [Fixed](../bugs/empty-tmpdir-ends-moved-job.md) |
| A job that began on one host misses checks after joins | It learns of them at the next rollback. Its staged files were unguarded: [fixed](../bugs/job-of-one-host-misses-staged-input.md) |
| A joiner with an empty checkpoint folder records its own variables | The name of the undo records is [fixed](../bugs/new-host-cannot-join-job-with-own-folders.md). By reading, its list of variables can still refuse a resume |
| The checks before a move have no deadline | [Fixed](../bugs/stalled-disk-keeps-drained-job-parked.md) |
| SIGTERM to an idle newcomer and a working node together loses work | Ran: both left within 10 s, and no work was repeated |
| A newcomer adopts the logs of every lost host | Ran a loss, a join, a rollback, a stop, two rewinds and a resume: the files were right |
| Joins with images in the folder, or with one copy | Ran a loss, a join and a second loss for each: right |
| A drain ends a job whose checkpoint disk has no inodes | Ran with a shared folder, and with one on each host: the job went on |
| With `--local-nodes 2`, a drain ends a job that has read an inherited input | Ran: the job went on, and read the right line |
| A node that moves on takes its neighbour's folders and links along | Ran: its new host had only its own |
| A seat whose agent never started spoils `is_home_shared`, or stops all carrying | Read: only the first hosts count for the one, and only the plan's for the other |
| A joiner has another `--protect-ignore`, `--wdir` or working folder | Read: [it is refused](../bugs/joiner-with-other-flags-is-admitted.md) |
| A replayed request gets the view log, or admits a phantom | Read: both need [a fresh ticket](../bugs/replayed-join-request-admits-a-node.md) |
| A host's own file with a carried file's bytes is later removed, or a stale copy refuses a resume | Read: [the ledger](../carried-files.md#what-a-restore-leaves-on-a-disk) tells them apart |
| Another user takes a carried file's name on the spare | Read: that host is passed over |
| A shared pointer's hidden file stays once all nodes that knew of it are replaced | Read: still so. It loses nothing |
| The first hosts restart together and form a second job, while the first runs on unlisted machines | Read: still so without `--checkpoint-dir`. That is a second start of the command |
| A drain is refused for an inherited local file that has gone | Read: still so, since `Outputs::Samples::inherited` is never cleared |
| `mpiexec --join` finds no job once no listed host is in it | Read: still so. Members could send to the listed addresses, but that was not built |
| `O_EXCL` and `link` meet another node's hidden file | Read: still so. [To refuse them would end jobs that only wait for a lock](../bugs/hidden-file-fails-rename-that-must-not-replace.md) |
| A restored rank misses `write_through_if_cached` | Not examined |
