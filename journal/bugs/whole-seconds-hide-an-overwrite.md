# Times in whole seconds hid an overwrite from a rollback

**Showed.** With times rounded as Lustre's are, an overwrite that came after the undo had read a file was nowhere afterwards.

**Found by** reading [Lustre's manual](../lustre-and-gpfs.md). It was shown with a `statx` that rounds, and not on Lustre.

**Cause.** The undo reads a file again if its size or its time has moved. A write in the same second as the job's last moves neither.

**Fix.** If a file's times are whole seconds, it is read only once the second of its last write is over. Git treats its index in the same way.

**Test.** The last in `test_unleased_files.py`.

**Cost.** Up to a second for each rollback, on such file systems only. It relies on the hosts' clocks agreeing, as Lustre does.
