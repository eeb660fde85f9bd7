# `cp` of `/proc/sys/kernel/hostname` failed after a move

**Showed.** It said that the file was replaced while it was being copied. Before the old name was shown there, it copied the new one.

**Found by.** An independent tester of that fix.

**Cause.** The open was led to a file in memory, while `stat` saw the real one, and `cp` compares their inodes.

**Fix.** `stat` is led to the copy too, and the thread's next open of that path gets the same one. That also mends `cp /proc/PID/stat` after a rollback.

**Test.** `test_files_of_proc_that_show_old_names_can_be_copied` in `tests/jobs/protected_processes/test_protect_ids.py`, which fails on the old code.

**Cost.** A `stat` of such a file makes the tracer read it, and shows the size and the times of the copy.

**Left.** A call that follows no links, as those of `cp -a`, is not led there, and gets the new name as before.

Reproducers: cp-of-proc-hostname-fails-after-move
