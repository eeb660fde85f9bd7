# A rank that had moved opened its input again, and read the new host's

**Showed.** Each host had its part of the input at one path on its own disk. A rank read its part and closed it, moved, and opened it again. It read another part, and the job exited with 0.

**Found by.** It was left by [an earlier fix](namesake-passes-for-a-copy.md).

**Cause.** Only the inputs that were open or mapped at the checkpoint were compared.

**Fix.** The tracer notes the files that each family reads on the host's own disks, and the family's shard holds a sample of each (`snapshot/tracer/families/local_inputs.hpp`). If the family is restored
on another disk and opens one that differs, the job ends and names it. Later checkpoints pass the old sample on, so a job with `--checkpoint-dir` can still go on where the right file is.
The list is the family's, since the ranks that have stayed on a host rightly read that host's file. A file that has been written since the restore is not compared.

**Test.** `tests/jobs/protected_files/test_protect_local_inputs.py`.

**Cost.** Each `open` takes the tracer a few more calls. For each rank, a checkpoint looks at up to 256 files and reads up to 8 MiB. A job ends that opens again a file which differs between hosts but does not matter,
until `--protect-ignore` names it. The format of shards has changed.

**Left.** A file that is first opened after the move cannot be compared: no record says that the old host had one, and that host may be gone.
Nor are code, hidden files, credentials and root's files, which often differ for no reason that matters, or files before the last 256. A file of over 8 MiB is compared by its size and eight pieces.
Two hosts of one name with different kernels pass for one that has been rebooted. A drain is not refused for a closed input, since most are never opened again.

Reproducers: input-opened-after-move-is-a-namesake

**Since fixed.** [One rule](../same-files.md) has replaced the code that this page describes, and closes the case that was left. Tests: `test_protect_same_inputs.py`, `test_protect_local_inputs.py` and `test_protect_own_disks.py`.
