# A written page of a closed and removed file read as zeros

**Showed.** A program had written to a private mapping of such a file. After a rollback, `MADV_DONTNEED` left zeros there, and not the file's bytes. The reproducer is `written-page-of-closed-removed-file-reads-zeros`.

**Found by.** It was left by [an earlier fix](view-of-closed-removed-file-reads-zeros.md).

**Cause.** The image had only the process's own copy of the page. `/proc/self/map_files` needs privilege, so nothing else leads to the file.

**Fix.** While the threads are parked, the save puts each written page aside, discards it, reads the file's page, and writes its own back. The image has both.

**Test.** `test_a_written_page_of_such_a_view_has_the_file_beneath_it` in `tests/jobs/protected_processes/test_protect_kernel_state.py`.

**Cost.** About ten system calls for each such page at each checkpoint, and twice its room in the image, unless the file has only zeros up to there. Forks no longer share those pages. The image's format changed.

**Left.** It is not done on hugetlbfs, under a protection key, or in a mapping that holds the saving thread's stack.
