# An edit by `sed -i`, or below a renamed folder, was undone

**Showed.** A user added a line to one of the job's files. A rollback removed it, and the job exited with 0.

**Found by.** The review of b32fbab.

**Cause.** The audit grouped records by inode number, so the first burst on an editor's new file was compared with nothing. It skipped every path below a folder
that the job had renamed.

**Fix.** The undo replays the history's changes of names (`undo/lineage.hpp`), and audits each file along its names. The replay also corrects a write's record
whose path another node's rename had overtaken.

**Test.** `test_a_change_between_two_of_the_jobs[replace]`, `test_a_change_below_a_folder_that_the_job_has_renamed` and the two after it, in
`tests/snapshot/files/test_others_changes.py`.

**Cost.** Format: records of calls by path say which file they found or made.

**Then.** An edit in place that kept the size and put the time back was still undone. No program can set the ctime back, so each burst, rename and change of
attributes now notes the state in which it left the inode. A later ctime, with all else the same, ends the job. A new mode, owner or link accounts for one, so
that a backup or a `chmod` does not. Tests: `test_an_edit_that_keeps_the_size_and_the_time` and `test_a_later_ctime_alone_is_no_edit`. It costs a look at the
file after each rename or `chmod`, and longer records. Somebody's change of an extended attribute, or a link that they make and remove, now counts as an edit.

A link or a new mode still hid such an edit. The undo now compares the file with the checksum of the job's last write, if there is one: `test_a_link_or_a_new_mode_hides_no_edit`.
That costs a rollback one reading of each such file.

**Left.** Such an edit is missed on a file server. In a file with hard links, or together with a new mode, it is missed if the job has written again since, or [there is no checksum](idle-chmod-makes-checkpoint-useless.md)
([since fixed](undo-destroys-others-bytes.md)), or that is an earlier job's, which may have lost its last bytes with its power. The inode then looks just as it does
after a backup by hard links, which must not end a job.

Reproducers: edited-file-is-undone, change-in-renamed-folder-is-undone, edit-that-keeps-the-time-is-undone
