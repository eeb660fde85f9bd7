# A killed tracer can end a job whose nodes append to one log

**Showed.** The rollback said that somebody else had changed the log, though nobody had. It is a race, which takes a few tries.

**Found by.** The check of the promises, at a2861995.

**Cause.** Not established. The audit may fail to count an append that the dying tracer had let through.

**Fix.** None was tried; it was found too late.

**Test.** [`killed-tracer-in-shared-log-blames-somebody`](../../tests/known_bugs/undo/killed-tracer-in-shared-log-blames-somebody), which is expected to fail.

**Cost.** None.

Reproducers: the test.
