# A new module of an old name ends a restarted job

**Showed.** A job had imported `calm/params.py`, and the user added `gale/params.py` for its next step. After a restart that import ended the job with 127.

**Found by.** [A reading of the manual's caveats](../checks/caveats.md) (model-run).

**Cause.** A new file with an old module's name may have been found in its place, and is refused.

**Fix.** Not fixed. 0.3.0 fails the test too.

To compare only modules that were read with the same arguments was tried. It cured the reproducer. But a wrapper that passes `--attempt $TOCSIN_ATTEMPT` then restarted with a new `physics.py` in front of the old one, and ended with 0. A needless end is better than that.

**Test.** [`new-module-of-old-name-ends-restarted-job`](../../tests/known_bugs/launching/new-module-of-old-name-ends-restarted-job), which is expected to fail.
