# A suspended job lost its folder to a second run on other hosts

**Showed.** The second run took the folder, and the first job ended as fenced when it went on.

**Found by.** The outside check of 3982b716, on the store (model-run).

**Cause.** A file server [keeps a dead client's locks](dead-client-keeps-its-folder.md), so a held lock counted only on its own host.

**Fix.** A lock names its node's address and port. Before a job overrules held locks, it connects there. A kernel accepts that for a stopped process, and a host that is down or has booted again does not. The new job's own ports do not count.

**Test.** `tests/jobs/checkpoints/test_suspended_jobs.py`.

**Cost.** A resume past a dead host's held locks takes 2 s more.

**Left.** A job on one machine has no address that another host could ask, and a firewall may hide one that has.

Reproducers: suspended-job-loses-its-folder
