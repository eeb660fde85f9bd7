# A call that failed left an extra link on a file

**Showed.** After `mv -n new result`, or any other call that failed to remove `result`, `gzip` refused that file. A review of the recorder's code found it.

**Cause.** The link in the journal is made before the call, and stayed until the next checkpoint.

**Fix.** Once the failure is in the log, the link is removed.

**Test.** `test_a_call_that_fails_to_remove_a_file_leaves_no_further_link`, in `tests/snapshot/files/test_names.py`.

**Cost.** None.

Reproducers: none
