# A rewind on an old disk voided every later checkpoint

**Showed.** A host was lost after checkpoint 2, and the run went on to 7. `tocsin rewind` on that host named checkpoint 1. The next job could resume from nothing.

**Found by.** The outside check of 3982b716, on the store (model-run).

**Cause.** The rewind's branch voided all versions up to the time of day of the disk's last flush. A protected run's stamps count up from its start, so that covered all its later versions too. The command also overlooked a salvaged version, and so gave up two at once.

**Fix.** The branch ends at the newest version that the disk shows, salvaged or committed. On a disk that has only some of the parts, the command says that other hosts may have a newer one. A job that cannot read the older version says how to undo the rewind.

**Test.** `test_a_rewind_on_a_disk_that_was_left_behind_gives_up_nothing_newer` in `tests/jobs/protected_runs/test_protect_flushes.py`, and `test_a_rewind_gives_up_only_the_salvaged_checkpoint` in `tests/jobs/protected_jobs/test_protect_salvage.py`.

**Cost.** None.

Reproducers: rewind-on-old-disk-voids-the-run
