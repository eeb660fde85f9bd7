# A private mapping of a file on hugetlbfs came back as zeros

**Showed.** After a rollback, all that the rank had written there was zeros, with status 0. If the file was open and unlinked, the job ended with "cannot write its image (errno 22)".

**Found by.** A model, testing as a user would.

**Cause.** smaps counts such pages under `Private_Hugetlb` and `Shared_Hugetlb`, and not under `Anonymous`, so the mapping was taken to have no written pages. And `sendfile` cannot read hugetlbfs.

**Fix.** Those lines count too. An open, unlinked file there is saved by its size if it has no pages of its own, as with libhugetlbfs, and is otherwise refused by name. Untouched pages of private `MAP_HUGETLB` memory are no longer read.

**Test.** `tests/jobs/in_guests/test_protect_kinds_of_memory.py`.

**Cost.** None.
