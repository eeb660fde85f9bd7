# Views of many removed files prevented checkpoints

**Showed.** Under `ulimit -n 1024`, a family with 600 private mappings of closed and removed files was refused. The reproducer is `views-of-removed-files-prevent-checkpoints`.

**Found by.** The outside check of 42aee232, on processes (model-run). That commit had caused it.

**Cause.** [A restore](view-of-closed-removed-file-reads-zeros.md) held a descriptor for each such file.

**Fix.** When numbers are short, each process makes, maps and closes one memfd after another.

**Test.** `test_a_family_may_view_more_removed_files_than_it_may_have_open` in `tests/jobs/protected_processes/test_protect_sizes.py`.

**Cost.** In that case each relative has its own copy of those pages.
