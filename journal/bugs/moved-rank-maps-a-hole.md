# A moved rank read zeros from a file that stood in for a missing one

**Showed.** A rank opened for update a large file that only its first host had, read it through a private mapping, and replaced it. The job ended with 0. A read by another thread or by a child did the same.

**Cause.** [The file is a hole](../own-views.md#one-rule) until it is replaced, and the proof that nobody had read it was the opening thread's count of reads.

**Rule.** An inotify watch on the file shows a read by anybody. The process that opens it gets a filter that stops its private mappings, which its children inherit. Shared mappings already stopped.

**Not built.** `mincore` would show a page that was touched, but not once it had been evicted. A trap on every mapping would slow the start of each program.

**Tests.** `test_protect_moved_answers.py`, "hole by mapping" to "hole that is not read".
