# A static command waits for its caller's `flock`

**Showed.** With `--max-restarts`, a second `flock` on an inherited input had not returned after 30 s. With `LOCK_NB`, as in the test, it fails.

**Found by.** [A reading of the manual's caveats](../checks/caveats.md) (model-run).

**Cause.** The job gets [the file opened anew](restart-set-back-callers-offset.md), and that descriptor does not hold the caller's lock.

**Fix.** Not fixed. 0.3.0 fails the test too. An open file has both the lock and the offset, and the job needs the caller's lock but an offset of its own.

To share every locked descriptor was tried. It cured the reproducer, and failed three tests of restarts in `test_protect_inherited_files.py`, such as the one where only the caller uses the offset. To answer a static command's call would take a tracer.

**Test.** [`static-command-waits-for-callers-flock`](../../tests/known_bugs/launching/static-command-waits-for-callers-flock), which is expected to fail.
