# The user's own link led through one that another user had planted

**Showed.** `--events` or `--output-dir` named a link of the user's own, into a folder that others can write to. Another user's
link there was followed, and its target overwritten. And `--events /proc/1/fd/1`, a container's log, no longer started.

**Found by.** A tester who attacked [the fix before](events-follow-planted-link.md). The second fault came with that fix.

**Cause.** Only the first link of the file's name was checked. Its text was then opened plainly, and the text of a link to a pipe
names no file.

**Fix.** Every link on the way is checked. One in `/proc` is left to the kernel, which goes straight to its file.

**Test.** The last two tests of `tests/jobs/launching/test_other_users.py`, which fail on the old code.

**Cost.** None.

Reproducers: own-link-leads-through-planted-link, events-refuses-proc-descriptor
