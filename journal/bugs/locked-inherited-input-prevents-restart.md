# A locked, inherited input prevents a restart

**Showed.** The caller had `flock --shared` on descriptor 3, and the job read it. After a kill the job ended with 1.

**Found by.** [A reading of the manual's caveats](../checks/caveats.md) (model-run).

**Cause.** The job [shares that offset with its caller](restart-set-back-callers-offset.md), and nothing tells who has moved it.

**Fix.** Not fixed. 0.3.0 fails the test too. The refusal names the cause and a cure.

To open the file anew for a shared `flock` too was tried. It cured the reproducer. But a rank's `flock -x -w 2 3` then waited for its caller's lock and timed out, in a first attempt, where today it makes that lock exclusive. To pretend success, as for an exclusive lock, would let other readers in.

**Test.** [`locked-inherited-input-prevents-restart`](../../tests/known_bugs/launching/locked-inherited-input-prevents-restart), which is expected to fail.
