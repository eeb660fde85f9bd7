# A rollback took back an edit of a file that the job had since rewritten

**Showed.** The user changed a setting in a state file, and the job read it and wrote the file again. After a kill the old setting was back, with nothing kept or said.

**Found by.** The outside check of 3982b716, on protected files (model-run).

**Cause.** A node saved each old byte once, and the undo judged only the present bytes, which had the hash of the job's later write.

**Fix.** A node saves blocks again if somebody may have changed them (`possible_edits.hpp`). On a local disk the file's time shows that. On a file server, a small file is compared with the node's latest writes each time that the job comes back to it.
The undo compares every later save with all nodes' hashes, and keeps and reports what does not match.

**Test.** `test_overwritten_edits.py`.

**Cost.** Rewriting a small file on NFS takes three or four more calls. Files of up to 64 KiB are saved by blocks of 4 KiB. A larger local file that other nodes change is saved up to four more times between two checkpoints.

**Left.** On a file server, or with several writing nodes, the edit is not found in a file of over 64 KiB, or after thousands of rewrites. Nor is it found in a mapped file, or in one on a server that the job keeps open and writes every second.

Reproducers: rollback-reverts-users-edit-of-rewritten-file
