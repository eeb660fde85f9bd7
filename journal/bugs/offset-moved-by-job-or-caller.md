# Whether the job or its caller had moved an inherited offset was a guess

**Showed.** With a file that `mpiexec` was started with, as by `3<cases`, and a status of 0:

- A job read it and rewound it. After a fault in between, the caller found the lost attempt's offset.
- The caller had locked it and read on. A rollback or a restart set the caller back, though the job never used it.
- A resumed job that never used it moved its caller to where the first caller had been.
- Ranks of several `--local-nodes` overwrote it at the shared offset together. A rollback left some of their bytes.

And a job that never used it could not move from one machine to several.

**Found by.** Testers of [the earlier fix](inherited-offsets-of-nodes-and-caller.md), and the fourth by reading.

**Cause.** Use by the job was inferred from the offset, which the caller moves too and which a job can put back. In the fourth, each tracer saved
the old bytes at the offset that it had read, and the other nodes' writes then pushed its own further on.

**Fix.** The tracers note each use (`snapshot/tracer/inherited_offsets.hpp`). Reads and seeks are trapped for the inherited numbers, and for
the numbers of their copies. `kcmp` tells whether the descriptor is still the inherited one; where that is forbidden, any of the same file counts.
Each use has a stamp, in memory that the machine's agents share, and an image holds the latest. So:

| What | Happens only if |
|---|---|
| The caller's own offset is set | The job has used it since the checkpoint, or would overwrite what an earlier caller had written |
| The caller gets the job's offset at the end | The job has used it |
| A restore on several machines is refused | The job has used it. Otherwise the job goes on, and ends, naming the file, before its first use |

A write at such an offset also saves as many old bytes as the machine's other such writes have under way.

A job without `--protect` has no tracer. After a restart its agents look at the job's own offset every 50 ms, until they have seen it move. And
if the caller's lock was there from the start, a restart that finds the offset moved gives the job one of its own, while the supervisor keeps the lock.

**Test.** In `tests/jobs/protected_files/test_protect_inherited_files.py`: `test_an_offset_may_be_parted_until_the_job_uses_it`, the six from
`test_a_rollback_leaves_the_offset_of_a_locked_file_that_only_the_caller_uses` on, and the two from
`test_a_restart_leaves_the_offset_and_the_lock_of_a_file_that_only_the_caller_uses` on.

**Cost.** Only for a job that has inherited a regular file: under `--protect` a read or a seek on that number now stops for the tracer, as each write does, even once the
number is another file's. A tester measured small reads at 11 to 20 times their usual time, in a command that Python had started with that number free. A parted job that is going to use the offset ends later than it did. The format of images has changed.

**Left.** A copy that has come through a socket is not watched for reads, so a locked file that is read only in that way does not go back. A read
that pushes a racing overwrite on is not counted among the bytes under way.

**Open.** Two cases remained without `--protect`, and [a rule without samples](restart-set-back-callers-offset.md) has since replaced that part.

The cure for a lock that was there from the start had [a bug of its own](restarted-rank-waits-for-callers-lock.md).

Reproducers: rewound-input-left-at-lost-attempts-offset, rollback-rewinds-callers-locked-list, resume-advances-callers-list, unused-descriptor-blocks-resume-on-two-hosts, restart-misses-quick-rewind, restart-rewinds-list-locked-later
