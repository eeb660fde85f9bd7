# An overlapping `sendfile` left other bytes than the kernel's

**Showed.** With no fault, a `sendfile` from an old file to a later part of that file gave another result under `--protect`.

**Cause.** To fix the call's offset, the tracer has the thread copy through a buffer. The kernel passes on the file's own pages, so it reads some bytes that it has just written.

**Rule.** A `sendfile` whose ranges overlap runs as it is. Its offset may then move, so the whole file is saved first.
To imitate the kernel was rejected, since its result depends on the size of its pages and of its pipe.

**Test.** The cases `overlap` and `overlap within a page` in `test_moved_offsets.py`, which also roll back.

**Cost.** One copy of the file in each version, only for such a call.
