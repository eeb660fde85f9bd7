# A drain ended a job whose hosts each had a link of one name

**Showed.** Each host's rank had made a symbolic link of one name on its own disk, with a target of its own. `tocsin drain` reported success, and the rollback ended the job.

**Found by.** A tester of the operator's tools.

**Cause.** Whether the heir can [make the leaver's links again](drain-loses-local-scratch-folder.md) was first asked when that had left.

**Fix.** Each node that stays looks for something else under those names before the departure (`snapshot/tracer/node_files.cpp`), and the drain is refused.

**Test.** `test_a_host_whose_link_another_has_too_is_not_drained`, in `tests/jobs/protected_runs/test_protect_own_disks.py`.

**Cost.** It is refused even if that node would have got no ranks.

**Left.** A node that leaves without a checkpoint, after 30 s, asks nobody. [Since mended](../moving-ranks.md).

Reproducers: drain-ends-job-with-local-link
