# A late write to a file that a rollback has removed is lost

**Showed.** The user had the job's new log open during a rollback, and wrote a line after the job had ended. It was in no file. A line written three checkpoints after the rollback was kept.

**Found by.** [A reading of the manual's caveats](../checks/caveats.md) (model-run).

**Cause.** The job goes on in a new file, and drops the old one at its end if nobody has written to it by then.

**Fix.** A removed or replaced file is not dropped while somebody outside the job has it open for writing. It moves to `tocsin-kept-JOB`, and the job names it.
On a local disk a refused read lease shows any user's descriptor or mapping. On a file server, the host that tidies up looks through this user's processes.

**Test.** The two `…outlasts_the_job_while_somebody_may_write_to_it` in `test_kept_bytes.py`.

**Cost.** At the job's end, one lease for each such file, or on a file server one walk through `/proc`.

## From another host

No call tells a client whether another has a file open, and an NFS 3 server does not know it either. It seemed that the only cure was never to drop such a file.
But the job nearly always makes the file again. So on a file server it now gets the emptied inode back (`KeptFolder::take_offer`), and the other host's descriptor leads to the live file, as in a run without faults. `tail -f` goes on too.

The inode is not given back if somebody has written to it, if the job asks for another mode, or if it had made that name twice, since it would remove the first file again. Nor is it if a silent node may hold it.

At first a second rollback could lose the inode altogether: the undoer's cache still had the link that another node had taken back, so its new link seemed to exist. It now looks that folder up afresh.

**Test.** `test_a_file_that_the_job_makes_again_…` in `test_unleased_files.py`, and `test_protect_nfs_outsiders.py` on NFS 3 and 4.2.

**Cost.** One more call for each file that an undo removes from a server. After such an undo, two for each new file, and about ten for one that gets its inode back.

**Left.** [A file that stays removed, or was replaced by a copy](../limits.md#a-write-after-the-end-to-a-file-without-a-name).

Reproducers: late-write-to-file-that-rollback-removed-is-lost, late-write-from-another-host-is-lost
