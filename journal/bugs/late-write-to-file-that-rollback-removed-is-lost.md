# A late write to a file that a rollback has removed is lost

**Showed.** The user had the job's new log open during a rollback, and wrote a line after the job had ended. It was in no file. A line written three checkpoints after the rollback was kept.

**Found by.** [A reading of the manual's caveats](../checks/caveats.md) (model-run).

**Cause.** The job goes on in a new file, and drops the old one at its end if nobody has written to it by then.

**Fix.** A removed or replaced file is not dropped while somebody outside the job has it open for writing. It moves to `tocsin-kept-JOB`, and the job names it.
On a local disk a refused read lease shows any user's descriptor or mapping. On a file server, the host that tidies up looks through this user's processes.

**Test.** The two `…outlasts_the_job_while_somebody_may_write_to_it` in `test_kept_bytes.py`.

**Cost.** At the job's end, one lease for each such file, or on a file server one walk through `/proc`.

**Still open** ([test](../../tests/known_bugs/files/late-write-from-another-host-is-lost)). No call tells a client whether another has a file open, and an NFS 3 server does not know it either.
So the only cure there is never to drop such a file: each rollback would leave, for good, an entry for every file that the job had made since its checkpoint, and a whole copy of each that it replaced.

Reproducers: late-write-to-file-that-rollback-removed-is-lost
