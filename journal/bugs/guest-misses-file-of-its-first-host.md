# A moved rank missed a file that only its first host had

**Showed.** Two nodes shared a host. One was drained, did not find the table that the other had written, and went on with a default.

**Found by.** The outside check of 3982b716, on hosts and their own disks (model-run).

**Cause.** A drain looked only at the files of the node that was leaving, and a guest's miss was not checked.

**Fix.** A node that stays objects to the drain if it has such files on the leaver's disk. Nodes that a loss has parted list their local paths for each other, and the job ends if one opens the other's (`recording/parted_nodes.hpp`).
What a lost host had read since the checkpoint counts as read, and staged files are carried with a folder that the job renames.

**Test.** `test_a_node_is_not_drained_away_from_a_file_that_its_neighbor_has_written`, in `tests/jobs/protected_runs/test_protect_returning_hosts.py`.

**Cost.** That drain is refused even if the leaver would never have read the file.

**Left.** A staged file that no rank has ever opened or renamed is still missed silently. Nothing that outlives its host knows of it ([since mended](moved-rank-misses-staged-input.md)).

Reproducers: guest-misses-file-of-its-first-host
