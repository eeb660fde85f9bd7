# An edit by `sed -i`, or below a renamed folder, was undone

**Showed.** A user added a line to one of the job's files. A rollback removed it, and the job exited with 0.

**Cause.** The audit grouped records by inode number, so the first burst on an editor's new file was compared with nothing. It skipped every path below a folder
that the job had renamed.

**Fix.** The undo replays the history's changes of names (`undo/lineage.hpp`), and audits each file along its names. The replay also corrects a write's record
whose path another node's rename had overtaken.

**Test.** `test_a_change_between_two_of_the_jobs[replace]`, `test_a_change_below_a_folder_that_the_job_has_renamed` and the two after it, in
`tests/snapshot/files/test_others_changes.py`.

**Cost.** Format: records of calls by path say which file they found or made.

**Left.** An edit in place that keeps both the size and the time is not noticed (`edit-that-keeps-the-time-is-undone`). The time of the last change of status would
tell, but a backup's link or a `chmod` moves that too, and would end jobs for nothing.

Reproducers: edited-file-is-undone, change-in-renamed-folder-is-undone
