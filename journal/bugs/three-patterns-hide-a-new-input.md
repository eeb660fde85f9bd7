# Three patterns on one folder hid a new input

**Showed.** The resumed job gave the old total, with status 0. The reproducer is `three-patterns-hide-a-new-input`.

**Found by.** A check of the fixes from outside (model-run).

**Cause.** Three listings by one rank made a folder count as polled for good.

**Fix.** If the job has read a file there, it has to list the folder again before it ends, or [it fails then](empty-stop-file-refuses-resume.md).

**Test.** The case `three patterns` in `tests/jobs/protected_runs/test_protect_whose_inputs.py`.

**Cost.** None.
