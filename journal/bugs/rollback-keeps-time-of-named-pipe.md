# A rollback left some times as they were

**Showed.** A named pipe kept the time that the job had given it. A file whose time was before 1970, with a fraction, got the present one.

**Found by.** The generated file jobs, on e21f217d. The outside check of that commit, on protected files (model-run), found the second.

**Cause.** An old time was recorded only for files, folders and symbolic links. And a negative time was split by rounding towards zero, which gave negative nanoseconds.

**Fix.** Any kind of entry has its time recorded, and a pipe that is made anew gets it too. Seconds are rounded down.

**Test.** `test_any_time_of_any_entry_comes_back` in `test_side_effects.py`.

**Cost.** None.

Reproducers: rollback-keeps-time-of-named-pipe, rollback-misses-time-before-1970
