# A job wrote its checkpoints among another job's

**Showed.** A `recovery.h` folder was renamed, and its job paused a moment later. Another job used that path and ended. The first job woke, and confirmed checkpoints there that a resume passed over.

**Found by.** A study of the ways to lose data (model-run).

**Cause.** A node that finds its folder removed or emptied locks it again. It checked that the folder was empty, and then took the lock, which waits only for other jobs' locks. A job that has ended has none.
The same could happen with no pause, if the other job ended during that wait.

**Fix.** Whatever justified taking a lock is checked again once it is held. A node notes whose checkpoints are in the folder when it first looks. If it holds the lock and finds another job's besides, it gives the lock up, and reads and writes nothing there.
That also covers a first lock that was late, or had failed.

**Not taken.** To repeat the old check, which accepts a folder with a lock of this job. Two nodes that lock again together would each vouch for the other.

**Test.** `tests/store/folder_lock_test.cpp`.

**Cost.** One more listing of the folder for each lock.

Reproducers: relock-mixes-two-jobs
