# An output that had been renamed was not synced

**Showed.** After a power cut, outputs from before a checkpoint that was confirmed on disk were empty, and the job resumed and exited with 0.

**Found by.** The review of b32fbab.

**Cause.** They were synced by the paths that they had been written under. A rename of their folder, or of the file while the sync ran, left nothing
or another file there.

**Fix.** `Unsynced` keeps the inodes too. Each path is opened, identified and synced, and if an inode was at none of them, its whole file system is
synced. That also covers a file that is removed after the cut, or cannot be read.
An attack found that an inode was forgotten when a call that would remove it began, though that call might fail. It now waits for the result.

**Test.** `tests/snapshot/files/test_power_cuts.py`.

**Cost.** Two `stat` calls for each change by path with `--checkpoint-dir`, and a `syncfs` in a checkpoint that misses an inode. Ranks run meanwhile.

Reproducers: renamed-output-not-synced, file-renamed-during-sync
