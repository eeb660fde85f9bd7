# An empty `STOP`, or another job's result, refused the resume

**Showed.** A job had looked for `STOP` once, or had only listed a folder of several jobs' results. Once that file appeared, it could not resume. The reproducer is `empty-stop-file-refuses-resume`.

**Found by.** A check of the fixes from outside (model-run).

**Cause.** Up to the checkpoint such a job makes the same calls as one that has tested a switch, or listed its inputs.

**Fix.** The verdict waits for the rest of the run (`snapshot/files/recording/additions.hpp`). An empty file that only `cat` or the like had missed passes at once. To go by names such as `STOP` was rejected, since programs use any.

**Test.** `test_the_rest_of_the_run_tells_whether_an_addition_was_missed` in `tests/jobs/protected_runs/test_protect_whose_inputs.py`.

**Cost.** A job that has truly missed a new switch is warned at the resume, but fails only at its end.

**Tried.** The first rule let four wrong answers through, which the outside check of d0ad4a17 found (model-run). Any `open` counted as a wish for contents (`empty-switch-tested-by-open-is-missed`). A second listing excused everything (`second-look-excuses-a-missed-input`). And reads were judged only at the end, and on the node that had listed (`new-input-is-missed-if-job-files-its-inputs-away`, `new-input-is-missed-if-another-node-reads`). Every host now notes each use of an old file as it happens.
