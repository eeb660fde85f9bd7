# Another case's result in a shared folder refused the resume

**Showed.** A job ran `rm -f results/case2_*.nc` and was stopped. Once another case had written `results/case1_final.nc`, it could not resume.

**Found by** a check of the fixes from outside (model-run).

**Cause.** The shell's listing was taken for a choice of inputs.

**Fix.** A listing is left out of the checkpoint if its rank went on to remove a name in that folder, or to try to, and the node has read nothing there.

**Not taken.** Ignoring every folder in which nothing was read would give the old answer for a job that has listed its inputs and has yet to open the first.

**Left.** A job that only looks through such a folder, as by a `glob` that matches nothing, makes the same calls as that job. [The rest of its run](empty-stop-file-refuses-resume.md) now tells the two apart.

**Test.** `tests/jobs/protected_runs/test_protect_whose_inputs.py`.

Reproducers: `other-jobs-result-refuses-resume`.
