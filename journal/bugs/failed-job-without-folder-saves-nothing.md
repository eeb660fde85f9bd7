# A job that fails without a folder saves nothing

**Showed.** An edited input ended a job at a rollback. With the input put back, the same command ran from the start. With `--checkpoint-dir` it resumed.

**Found by.** [A reading of the manual's caveats](../checks/caveats.md) (model-run).

**Cause.** A last checkpoint is saved only to that folder, though promise 22 speaks of any disk.

**Fix.** Not fixed, and none has been tried since it was reproduced.

**Test.** [`failed-job-without-folder-saves-nothing`](../../tests/known_bugs/store/failed-job-without-folder-saves-nothing), which is expected to fail.
