# A refused `rmdir` gave another error

**Showed.** With no fault, `rmdir` of a file in a read-only folder gave `ENOTDIR`, where the kernel gives `EACCES`. So did the rename of a folder onto that file.

**Found by.** The outside check of e21f217d, on protected files (model-run).

**Cause.** The tracer fails such calls itself, so that no link moves the file's ctime, and it looked at the type first.

**Fix.** It checks the rights first, as the kernel does.

**Test.** `test_refused_calls.py`.

**Cost.** None.

Reproducers: refused-rmdir-gives-another-errno
