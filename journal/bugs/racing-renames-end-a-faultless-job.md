# A file that lost its last link as it was written ended the job

**Showed.** With no fault, a job ended: "it is changing scratch (deleted), which is no longer found by that name".

**Cause.** The tracer saw that the file still had a link, and tried to add one in the journal. Another node removed the last in between, by a rename or by
forgetting a version.

**Fix.** After a failed link the count is read again, and a file with no name needs no record. A name that has changed while it was being checked is read again,
so a renamed file gets no link in the journal.

**Test.** `test_a_file_that_loses_its_last_link_as_it_is_written`, in `tests/snapshot/files/test_names.py`, holds the tracer's `linkat` while another node
forgets.

**Cost.** None.

Reproducers: racing-renames-end-a-faultless-job, write-to-unlinked-file-ends-job
