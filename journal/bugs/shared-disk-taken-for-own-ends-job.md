# A shared disk is taken for a host's own, and the job ends (open)

**Showed.** All hosts had one disk, which the job had yet to use. A node was lost or drained, and its rank then took turns with the heir's at a file there. The job ended, saying that
a rank had taken the other's name. It went on if it had written to that disk before the move, or if a third node had written there since.
With a checkpoint folder for each host, the same happened in a shared working folder.

**Found by.** A tester of [the fix for overwritten scratch files](moved-rank-shares-heirs-scratch-file.md), which caused it. Before that fix the job went on, and was right.

**Cause.** `ScratchFiles::is_own_disk` takes a local disk for the host's own unless another node has signed a journal on it. None has, if the job first uses that disk after the move.
So it takes an heir that is the others' file server, or hosts that are containers with one volume.

**Fix.** None has been tried. The other nodes would have to be asked whether they see that disk. To undo the fix would bring back a wrong answer, which is worse.

**Test.** `shared-disk-taken-for-own-ends-job`, which is expected to fail.

Reproducers: the test.

**Since fixed.** [One rule](../same-files.md) has replaced the code that this page describes, and closes the case that was left. Tests: `test_protect_same_inputs.py`, `test_protect_local_inputs.py` and `test_protect_own_disks.py`.
