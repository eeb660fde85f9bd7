# A rollback took back an edit of a file that the job had since rewritten

**Showed.** The user changed a setting in a state file, and the job read it and wrote the file again. After a kill the old setting was back, with nothing kept or said.

**Found by.** The outside check of 3982b716, on protected files (model-run).

**Cause.** A node saved each old byte once, and the undo judged only the present bytes, which had the hash of the job's later write.

**Fix.** A node saves blocks again if somebody may have changed them (`possible_edits.hpp`). On a local disk the file's time shows that. On a file server, a small file is compared with the node's latest writes each time that the job comes back to it.
The undo compares every later save with all nodes' hashes, and keeps and reports what does not match.

**Test.** `test_overwritten_edits.py`.

**Cost.** Rewriting a small file on NFS takes three or four more calls. Files of up to 64 KiB are saved by blocks of 4 KiB. A larger local file that other nodes change is saved up to four more times between two checkpoints.

**Large files on a server** were left out at first. There a time that differs from the one which the node's last burst left now has it save again what it had changed itself, up to four times.
To suspect the whole file would make hosts that fill one together copy each other's parts. The undo also keeps such an edit if the hashes have been folded. Hosts that rewrite one file of up to 64 MiB several times between two checkpoints pay with those copies.

**Left.** [An edit that only a read before every write would find](../limits.md#an-edit-that-the-job-overwrites).

Reproducers: rollback-reverts-users-edit-of-rewritten-file
