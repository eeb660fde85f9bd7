# A moved rank's first read of a broadcast input ended the job

**Showed.** Every host had the same local input. A rank first read it after a drain, and the job ended with 1.

**Found by.** [A reading of the manual's caveats](../checks/caveats.md) (model-run).

**Cause.** An input got its checksum when it was opened, so nothing proved that the two copies were the same.

**Fix.** [The survey](../own-views.md) takes the checksums of the user's newest staged files, up to 64 MiB and 256 files. A guest may read a copy with the same checksum.

**Test.** `test_a_guest_first_reads_an_input_that_every_host_was_given`, in `tests/jobs/protected_runs/test_protect_staged_views.py`.

**Cost.** Each host reads those files before its first rank runs. That was not timed.

Of larger files that other hosts have too, each checkpoint reads 1 GiB while the program runs (`test_a_checkpoint_proves_a_large_input_that_every_host_was_given`).

**Left.** A larger input still ends the job before that, since the ranks would have to wait for all of it to be read:
[`first-read-of-large-broadcast-input-ends-moved-job`](../../tests/known_bugs/hosts/first-read-of-large-broadcast-input-ends-moved-job), which is expected to fail.

Reproducers: first-read-of-broadcast-input-ends-moved-job
