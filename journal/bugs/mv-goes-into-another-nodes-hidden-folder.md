# A rank could change another node's hidden folder

**Showed.** `mv new case` made `case/new`. `mkdir case/x` succeeded where there was no `case`, and `rm -rf case` failed.

**Found by.** The outside check of 250be545, on hosts (model-run). And a generated test.

**Cause.** Only look-ups, `mkdir` and `rmdir` knew that the folder was hidden.

**Fix.** Any change in it or of it fails with ENOENT. A rename onto it, or of a folder that two nodes have, ends the job and names it: the two folders would have to be merged or parted.

**Test.** `test_nothing_is_moved_into_a_folder_that_only_another_node_has`, in `tests/jobs/protected_runs/test_protect_own_views.py`. And `test_protect_generated_disks.py` beside it.

**Cost.** None.

Reproducers: mv-goes-into-another-nodes-hidden-folder
