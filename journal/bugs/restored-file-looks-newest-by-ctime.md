# A file that a rollback had brought back looked the newest, by its ctime

**Showed.** A program picked its restart file by `max(files, key=os.path.getctime)`. After one kill it took the oldest, and exited with 0 and a wrong sum.

**Found by.** A check of the promises.

**Cause.** Whatever an undo does to a file moves its ctime, and no call sets that back.

**Fix.** Records have the ctime that they found. The undo lists the earliest for each file and folder that it touches, and a restored process is shown that one
until the file next changes (`image/old_change_times.hpp`).

**Then.** A tester found that where times are whole seconds, a change in the second of the undo left the ctime as it was, and so the old one was still shown. An undo now waits for the next tick.

**Test.** `test_files_keep_their_times_through_rollbacks` and `test_a_change_just_after_a_rollback_shows_in_times_of_whole_seconds`.

**Cost.** After a rollback that has touched any file, `stat` and its kin stop at the tracer, as `open` does. Such a rollback takes 10 ms longer for each file system, or 1 s if its times are whole seconds. Format: records are 8 bytes longer.

**Left.** A program that starts after the rollback has no translator, which was [mended later](restarted-program-sees-undos-ctime.md).
A process sees the true ctime beyond 4,096 files, of a file that was given a hard link, and of one that an interrupted undo had dealt with.

Reproducers: restored-file-looks-newest-by-ctime, rewritten-file-keeps-old-ctime-on-coarse-clock
