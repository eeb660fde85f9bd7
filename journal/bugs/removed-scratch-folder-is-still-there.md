# A folder that a moved rank had removed was still there

**Showed.** `rm -rf case; cp -r template case` copied one level too deep.

**Found by.** The outside check of 250be545, on hosts (model-run).

**Cause.** Its `rmdir` was only answered, for the sake of hidden entries, and nothing hid a folder that the job had not made.

**Fix.** The node's record notes such a folder as removed, which hides it until the node makes it again.

**Test.** `test_each_node_of_a_host_removes_a_staged_folder_for_itself`, in `tests/jobs/protected_runs/test_protect_own_views.py`.

**Cost.** None.

Reproducers: removed-scratch-folder-is-still-there
