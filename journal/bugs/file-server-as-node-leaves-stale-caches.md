# An undo by the file server itself left the other nodes' caches stale

**Showed.** A rank still saw a file that the undo had removed, skipped its work, and the job exited with 0.

**Found by.** The review of b32fbab.

**Cause.** The node that undid saw the folder as local, and so listed no paths for the others to look up again.

**Fix.** The paths are always listed.

**Test.** `test_a_node_sees_what_the_file_server_has_undone`, in `tests/snapshot/files/test_cached_folders.py`.

**Cost.** One small file for each undo.

Reproducers: file-server-as-node-leaves-stale-caches
