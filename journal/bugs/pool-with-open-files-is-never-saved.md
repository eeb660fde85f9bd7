# A pool whose workers had many files open was never saved

**Showed.** A rank with 32 files open forked 128 workers, and no checkpoint was taken. The reproducer is `pool-with-open-files-is-never-saved`.

**Found by.** The outside check of 3982b716, on processes (model-run).

**Cause.** The tracer briefed each member through a struct with room for 4,096 descriptors and 1,024 files.

**Fix.** The tracer lists them in a memfd of any size, which each member maps. A restore leaves a file that each worker has opened for itself to that worker, since one process could not hold them all. A manifest that is too large to read back is now refused when it is written.

**Test.** `test_a_pool_may_have_many_files_open_together_and_apart` in `tests/jobs/protected_processes/test_protect_sizes.py`.

**Cost.** Four more calls for each member at a checkpoint.
