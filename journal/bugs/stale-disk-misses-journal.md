# A job that resumed on a lost host's disk repeated its records

**Showed.** Three hosts had checkpoint folders of their own. Node 2 was lost, and the others then made the job's first change on a shared disk. A new job had only
node 2's folder. It undid nothing on that disk, and exited with 0 and a line twice.

**Found by.** Putting to the test the claim that undo records guard [a job that has only stale disks](older-version-on-the-only-disks.md).

**Cause.** Only the hosts' folders listed the journals, and a host that is lost hears of no new one. The register of runs vouched for its folder, since the run was the same.

**Fix.** Hosts that share no folder also list each new journal in the register, and a job that resumes reads that list before its undo. If disks are missing whose hosts
had another register, as with a working folder on each host, the time since the checkpoint counts as [unrecorded](older-backup-repeats-appended-records.md).

**Test.** `tests/jobs/protected_runs/test_protect_stale_disks.py`.

**Cost.** For such hosts, one more synced file in each run, and one more sync for each file system that they write to. A job that has no shared working folder either,
and resumes with a disk missing, is treated as if it came from a backup. The servers' messages change.

Reproducers: none
