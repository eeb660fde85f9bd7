# A staged file that a moved rank had removed was back on its first host

**Showed.** A rank removed a staged log on a spare. After a resume on its first host, it found the log again, and appended to the old lines, with status 0.

**Found by.** Reading (model-run).

**Cause.** The removal only dropped the file from the node's list. The first host's disk had never seen it.

**Fix.** A checkpoint lists the staged files that a node has removed or renamed as a guest. Back on its first host, such a file is hidden if it still has its old size and time.
The tracer removes it before the node's first open or change, with an undo record, so a rollback or a rewind brings it back.
A restore cannot do that itself: the disk may have no journal yet, and the other nodes must first learn of a new one.

**Test.** `test_a_staged_file_that_a_guest_has_removed_is_not_back_on_its_first_host`, in `tests/jobs/protected_runs/test_protect_staged_views.py`.

**Cost.** Checkpoints hold those names.

**A wrong turn.** The first version also listed a file that an open was to replace. If that open failed on the spare, the user's file was removed from the first host.
`test_the_first_host_loses_only_a_file_that_the_guest_has_removed` has that. No release had it.

**Two more cases.** A file that the guest had rewritten, and removed after a further restore, was back. So was a staged folder.
The entry now stays in the node's list until it is removed, and a guest's `rmdir` fails wherever the first host's would, so it is safe to act on.
`test_a_resume_on_the_first_host_has_what_the_rank_has_done_elsewhere`, in `tests/jobs/protected_runs/test_protect_moved_answers.py`, has both.
