# Another user's removed file kept a link

**Showed.** With no fault, a protected job removed another user's file that it had open. `fstat` counted one link.

**Found by.** The outside check of e21f217d, on files (model-run).

**Cause.** The journal [keeps such a file by a link](removed-open-file-still-has-a-link.md), since a copy would have another owner.

**Tried first.** One try had every `fstat` stop for the tracer, which took the journals' links off the result if the descriptor's name was gone. That cured this case and [seed 28277](open-file-counts-a-link-too-many.md).
But a rollback of one rank then woke the tracer 89 to 93 times, against 59 before, where `test_protect_costs.py` allows 79. With most of the restorer's own calls exempted it was 68 to 74, which leaves that test too little margin.

**Fix.** Only a process that has such a file open [gets that trap](../added-filters.md) (`link_counts.hpp`). Whenever a journal links a file that may be open, for whatever reason, the tracer looks through its processes' descriptors before the call returns.
Another node cannot be told in time, so there the trap comes as another user's file is opened, if the job could remove it. NFS is spared that, since its other clients show an old count anyway.

**Test.** `test_protect_link_counts.py`, `test_a_file_whose_other_name_is_ignored_counts_only_that`, and `tests/jobs/in_guests/test_protect_nfs_links.py`.

**Cost.** That look, once for each turn, unless a lease has shown that nobody has the file open. One stop for each later `fstat` of a process that has the trap.

**Since.** Another node still counted the link of [the user's own file](other-node-counts-the-journals-link.md).
