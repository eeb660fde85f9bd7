# Renaming its own scratch folder ends a moved job

**Showed.** Each rank made `s` in its scratch, and renamed it. With two nodes on one host the `mv` ended the job, though the other node's `s` was empty. It is a regression: e21f217d gives the right result.

**Found by.** An outside check of the fixes for hosts' local files (model-run).

**Cause.** `OwnViews::before_rename` refuses any folder that another node has too.

**Fix.** The tracer makes the new folder, and moves into it what the node sees in the old one (`recording/shared_renames.hpp`). Each step has its undo record.
The same refusal met `mv file s`, whose first try is a rename onto `s`, and a rename onto a folder that only another node has.

**Test.** `test_nodes_that_share_a_host_each_rename_a_folder_of_one_name` and the next, in `tests/jobs/protected_runs/test_protect_own_views.py`.

**Cost.** That rename is not atomic for other processes of the node, and the folder gets a new inode and time.

**Left.** The job still ends if a process of the renaming node works in the folder while another node works in it too, or has entries there.

Reproducers: rename-of-own-scratch-folder-ends-moved-job
