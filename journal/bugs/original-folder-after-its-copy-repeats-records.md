# The original folder repeated what a run from its copy had appended

**Showed.** A stopped job's checkpoint folder was copied, the job ran on from the copy, and later resumed from the original. It exited with 0, and its log
had a stretch twice. And with `--checkpoint-dir` on another disk than the log, a note of the user's was refused, with the false claim that the folder was a copy.

**Found by.** A tester of the operator's tools.

**Cause.** The question is whether the undo records cover every run since the checkpoint. [The earlier fix](older-backup-repeats-appended-records.md) asked
only whether the folder is a copy, which the original is not. For a listed file it asked that file's own journal, where the marks that tell are never made.

**Fix.** Nothing in a folder can show a run that did not use it. So each run signs a register in the working folder (`journal/run_register.hpp`), and the question
is put once, on resuming: the records are complete if the folder is no copy, and the register has no new run that the folder does not know. A register that has
gone vouches for nothing, since a run that finishes removes it. Every later check goes by that one answer. A mark in the original would have missed one that is renamed,
and an extended attribute would have changed the user's files.

**Test.** `test_the_original_folder_does_not_repeat_what_a_run_from_its_copy_has_appended` and `test_a_log_may_be_added_to_between_any_runs_on_one_folder`,
in `tests/jobs/protected_runs/test_protect_resuming.py`.

**Cost.** A hidden folder in the working folder until the job finishes, and three syncs on each host in each run. A job whose working folder does not outlast
its runs is treated as if it came from a backup. What a checkpoint holds has changed.

Reproducers: original-folder-after-its-copy-repeats-records, note-refused-when-dir-is-on-another-disk
