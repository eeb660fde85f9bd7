# Ranks with children each got their own copy of a removed scratch file

**Showed.** Two ranks shared a removed file, and each had a child that had inherited it. After a rollback, one no longer saw the other's writes. The reproducer is `ranks-with-children-stop-sharing-scratch-file`.

**Found by.** The outside check of 3982b716, on processes (model-run).

**Cause.** A file that a relative also had was taken to be the family's alone. The search for other holders also left out mappings (`readers-mapping-of-nameless-file-is-split`), and remembered its first answer for ever (`late-reader-of-shared-memory-gets-a-copy`).

**Fix.** Each checkpoint searches for holders outside the family, by descriptor and by mapping. A pipe or a pair of sockets counts as the family's only if it has both ends.

**Test.** `test_a_removed_file_that_two_ranks_share_is_named_though_their_children_have_it_too` and `test_so_is_one_that_another_rank_maps_after_the_first_checkpoint` in `tests/jobs/protected_processes/test_protect_workers.py`.

**Cost.** If any rank has a nameless file open or mapped for writing, the node's tracer lists the host's open files and mappings at each checkpoint, and not only at the first.
