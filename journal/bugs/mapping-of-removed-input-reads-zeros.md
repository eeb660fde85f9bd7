# After a rollback, a private mapping of a removed file read as zeros

**Showed.** A program mapped a `tmpfile()` privately, and gave the pages back by `MADV_DONTNEED` after each pass. After a rollback, its next pass summed zeros. The reproducer is `mapping-of-removed-input-reads-zeros`.

**Found by.** The outside check of 3982b716, on processes (model-run).

**Cause.** The mapping came back as anonymous memory.

**Fix.** If the process has the file open, the restored file is mapped again, and the written pages are laid over it.

**Test.** `test_a_private_view_of_an_open_file_without_a_name_still_shows_that_file` in `tests/jobs/protected_processes/test_protect_workers.py`.

**Cost.** Workers do not share the written pages of such a mapping again.
