# Carrying what a node has written on its host's own disk

**Problem.** Many programs keep a scratch file in `$TMPDIR`. One such file made its host's loss end the job, refused its drain, and refused a resume after the scheduler had emptied `/tmp`.

Only one design was built. The verdicts on the others come from reading.

| Question | Chosen | Rejected |
|---|---|---|
| Where the bytes go | Into the logical node's notes, which already follow its ranks and have parity | The shared file system: every checkpoint would load the server that the scratch file was meant to spare |
| When they are read | At the cut, in the pause | Afterwards, which needs the undo records to see the file as it was |
| Which disks | Those that differ from every other host's, by the lists of mounts in the home journal | Any local disk: on one machine that would carry all outputs. And two nodes of one host may share a file, which a copy would part unseen |
| When a file is made again | If the new host does not find the old writer's signature in that disk's journal | If the mounts differ. An emptied `/tmp` is the same mount |
| Under the undo log? | No. It is written beside its place and renamed, and a later restore that finds the same bytes accepts them | With records, a second rollback would remove it just before making it again |
| A name that is taken | The job ends, or the drain is refused | Giving the guest another path needs every path rewritten, or user namespaces |

**Cost.** Each checkpoint reads and stores those files whole, changed or not. The bytes pass through the agent's one thread, and a resume fetches every node's notes on every host. Hence the limits of 128 MiB a host, and 4 GiB a job that can resume.
Beyond them the old checks still name the file, so they could not be deleted.

**Next.** A shard of its own for each node's files, filled by the tracer as a process fills its image, would lift both limits, send only what has changed, and let `Outputs::Samples` go.
