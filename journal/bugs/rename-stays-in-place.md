# A rename stayed in place if its old name was in use again

**Showed.** A job crashed just after `mv out renamed`, and somebody made a folder, a link or an empty file named `out`. The next run went on without a word, and
without its file. Likewise a folder that had been moved out of an ignored one stayed, if the job had used its old name again. The review of the undo's code
suspected the first, and fixing it showed the second.

**Found by.** The review of b32fbab, which suspected it but had no reproducer.

**Cause.** A rename whose old name was taken counted as one that had never run.

**Fix.** What has the old name must be of the recorded type, and the recorded inode must not be under the new name. Otherwise the job ends before it touches
anything, naming the file. The same holds for a removal. A folder whose place in an ignored folder is taken or gone goes back there under a hidden name.

**Test.** `test_something_under_the_name_that_a_crashed_job_gave_up_last`, in `tests/snapshot/files/test_others_changes.py`, and
`test_a_folder_leaves_though_its_old_place_in_an_ignored_one_is_taken_or_gone`, in `test_names.py`.

**Cost.** None.

Reproducers: none
