# An open file counted one link too many

**Showed.** With no fault, `fstat` of an open file that had had several names counted two links, where one was left. So it did on NFS for a file that was replaced and then written.

**Found by.** [The generated file jobs](../generated-file-jobs.md#counts), with seeds 28277 and 28900.

**Cause.** In the first seed, the job moves one name of the file into an ignored folder, removes the other, and writes through its descriptor. The journal then [keeps the file by a link](removed-open-file-still-has-a-link.md).

**Fix.** The tracer [takes the journals' links off the result](removed-file-of-other-user-keeps-a-link.md).

**Test.** `test_a_file_whose_other_name_is_ignored_counts_only_that`, and `tests/jobs/in_guests/test_protect_nfs_links.py`.
