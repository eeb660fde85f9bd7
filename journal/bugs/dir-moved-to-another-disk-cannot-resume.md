# A checkpoint folder that had moved to another disk could not be resumed

**Showed.** A job was interrupted after it had replaced a file, and its `--checkpoint-dir` was moved to another disk. The next run ended with
"Invalid cross-device link", and with the files half undone.

**Found by.** A tester of the operator's tools.

**Cause.** A removed file is kept by a hard link in `DIR/undo`, and was brought back only by another link.

**Fix.** If that crosses file systems the file is copied, and a symbolic link or a pipe is made anew. A file that had other names is still refused, now with the
cure, since the move has parted it from those.

**Test.** `test_a_checkpoint_folder_that_has_moved_to_another_disk_brings_removed_files_back`, in `tests/jobs/protected_runs/test_protect_resuming.py`.

**Cost.** One copy of each such file, once.

Reproducers: dir-moved-to-another-disk-cannot-resume
