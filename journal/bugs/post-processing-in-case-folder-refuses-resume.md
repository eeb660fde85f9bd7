# A viewer's folder in an OpenFOAM case refused the resume

**Showed.** `foamToVTK` had made `VTK` beside `system` and `processor0`. The reproducer is `post-processing-in-case-folder-refuses-resume`.

**Found by.** The outside check of e21f217d, on files (model-run).

**Cause.** Names with no extension counted as having the same one.

**Fix.** Beside folders, such a name counts only if it is an old one with other digits, or holds a file like one that the job has read in an old one.

**Test.** The case `viewer's folder` in `tests/jobs/protected_runs/test_protect_whose_inputs.py`.

**Cost.** None.
