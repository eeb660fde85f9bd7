# A job resumed over files that had changed or gone

**Showed.** A job resumed over an output that a test run had rewritten, without the files on its hosts' own disks, or without its undo records. It
exited with 0 and wrong files.

**Found by.** The review of b32fbab.

**Cause.** A checkpoint said nothing of files, and a listed journal that was missing was taken for another host's.

**Fix.** The roster holds the size, time and fingerprint of the open and the recent outputs (`OutputStates`), which are compared once the undo is
done. A closed one that differs ends the job only if the job opens it to go on with it, so results can be moved away between runs. The list of
journals identifies the folder that each was made in, so a removed one is told from one on another disk. The checkpoint stays usable after each
refusal.
An attack found that a rank on another node, or a rename, got past that doubt. Every host that shares the disk now has it, and knows the file by its inode.
Another found a rewritten file to which the undo had given the old size and time, so the fingerprint is compared even when those are right.

**Test.** The tests of refusals in `tests/jobs/protected_runs/test_protect_resuming.py`, and one that results may be moved away.

**Cost.** With `--checkpoint-dir`, each cut examines those outputs, and reads up to 64 KiB of each that has changed, while the ranks are parked. The
roster's format has changed. The number of outputs is bounded: docs/protected-files.md says how.

Reproducers: resume-over-changed-outputs, resume-without-own-disk, resume-without-undo-folder
