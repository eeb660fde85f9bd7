# A restart runs an edited file that Python gives to `exec`

**Showed.** A wrapper's `settings.conf` was edited during an unprotected run. The restart ran the new code, with status 0. `csh` was not run.

**Found by.** [A reading of the manual's caveats](../checks/caveats.md) (model-run).

**Cause.** Such a file [looks like any input](restart-runs-edited-sourced-file.md).

**Fix.** Not fixed. Only the interpreter knows that it runs what it has read. So a prototype, preloaded by itself, called `PySys_AddAuditHook` before Python 3.11 began. It saw the text go to `exec`, and was dropped for three reasons:

- Under `-X dev` or `PYTHONMALLOC=debug`, Python aborted as it ended, since it frees the hook with another allocator.
- Every audited call pays. `id(1)` took 49 to 61 ns, against 24 to 32, in three runs each.
- `eval` of a data file looked the same, so an edit of such an input would end a restart.

For `csh` nothing was run.

**Test.** [`restart-runs-edited-file-of-python-exec`](../../tests/known_bugs/launching/restart-runs-edited-file-of-python-exec), which is expected to fail.
