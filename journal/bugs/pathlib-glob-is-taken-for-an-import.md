# A resume missed a new input of a job that used `Path.glob`

**Showed.** The job gave the old total, with status 0. The reproducer is `pathlib-glob-is-taken-for-an-import`.

**Found by.** A check of the fixes from outside (model-run).

**Cause.** That calls `stat` and then lists, as an import does, and such a listing of the working folder was dropped.

**Fix.** It is dropped only if the thread goes on as an import would: to a module, or to another folder.

**Test.** The case `listed by pathlib` in `tests/jobs/protected_runs/test_protect_whose_inputs.py`.

**Cost.** None.

**Left.** A glob that is followed at once by an import, or by an absolute `stat` of another folder, is still taken for an import. To count a `stat` of the same folder refused scripts that have theirs on `sys.path` twice (`import-is-taken-for-a-listing`).
