# A file was replaced by a copy under another program's descriptor

**Showed.** Another program had a log open that a frozen node had written. Its lines after the rollback went to a file with no name.

**Found by.** The review of b32fbab.

**Cause.** The undo replaces such a file to fence the node, and that fences every writer.

**Fix.** Before it replaces a file, the undo looks in `/proc` for a process outside the job that has it open for writing. Then it ends the job, naming both.

**Test.** `test_a_file_is_not_replaced_under_another_writer`, in `tests/snapshot/files/test_others_changes.py`.

**Cost.** Availability: such a job ends, unless the file is named with `--protect-ignore`.

**Then.** Every traced process passed for the job's own, so another protected job, or a program under a debugger, was not seen. A tracer's command line now
names its job. Test: `test_a_file_is_not_replaced_under_another_protected_job`.

**Left.** A writer on another host, or of another user, is not seen ([since fixed](undo-destroys-others-bytes.md)). No interface shows those descriptors without privilege, and a lease cannot tell them from
the lost node's. Not to replace the file would let that node write to it when it wakes.

Reproducers: replaced-file-loses-others-later-writes, file-is-replaced-under-another-job
