# A checkpoint ended a program with very many mappings, or very scattered pages

**Showed.** A rank with 17,000 mapped files, or 2,150,000 separate runs of pages, ended at its first checkpoint. The reproducer is `many-mappings-or-scattered-pages-end-job`.

**Found by.** The outside check of 3982b716, on processes (model-run).

**Cause.** The tables of a draft had fixed sizes, since a save cannot allocate.

**Fix.** A table counts what it had no room for. The save then maps a draft with twice that, and lists the process again.

The other fixed tables of images were searched. The lender's list of pages that may change dropped entries; now a full list means that nothing is lent. The lists of children and pids are as long as a family may be.

**Test.** `test_a_rank_may_map_very_many_files_and_have_much_unread` in `tests/jobs/protected_processes/test_protect_sizes.py`.

**Cost.** A checkpoint at which a table has to grow lists the process twice.
