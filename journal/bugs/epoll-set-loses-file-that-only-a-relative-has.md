# An epoll set lost a file that only a relative had open

**Showed.** A process had closed a member of its set, which a child without the set still had. After a restore its events stopped.

**Found by.** [The differential test](../generated-processes.md).

**Cause.** Each holder of a set added only the files that it had itself.

**Fix.** A save finds the relative by `kcmp`, and the restorer adds the file before it makes the processes.

**Test.** `tests/jobs/protected_processes/test_protect_generated_processes.py`.

**Cost.** A search of the relatives for each such member.
