# `cp` of `/proc/sys/kernel/hostname` fails after a move

**Showed.** It says that the file was replaced while it was being copied. Before the old name was shown there, it copied the new one.

**Found by.** An independent tester of that fix.

**Cause.** The open is led to a file in memory, while `stat` sees the real one, and `cp` compares their inodes.

**Fix.** None was tried. The fix that caused it stays, since that bug gave a wrong answer in silence.

**Test.** [`cp-of-proc-hostname-fails-after-move`](../../tests/known_bugs/parking/cp-of-proc-hostname-fails-after-move), which is expected to fail.

**Cost.** None.

Reproducers: the test.
