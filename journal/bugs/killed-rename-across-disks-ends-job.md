# A rename that could only fail ended the job

**Showed.** A rank was killed in a rename between two file systems, with which `mv` begins. The rollback said that somebody else had changed the file.

**Found by.** The review of b32fbab.

**Cause.** The call counted as done, and its record was in the target's journal, which knew nothing of the source.

**Fix.** A rename between two journals can only fail, and gets no record.

**Test.** `test_a_rename_between_file_systems_leaves_no_record`, in `tests/snapshot/files/test_names.py`.

**Cost.** None.

Reproducers: killed-rename-across-disks-ends-job
