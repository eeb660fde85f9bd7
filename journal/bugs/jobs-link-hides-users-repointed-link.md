# A link of the job's hid a link that the user had repointed

**Showed.** A wrapper did `ln -s current/input fort.10`, and the user repointed `current`. The resume gave the old answer.

**Found by** the outside check of 3982b716, on files (model-run).

**Cause.** A path was not checked if any entry on its way was the job's.

**Fix.** Each link on the way gets a note of its own, and a missing file is noted by its real path too. So the job's link excuses only itself, even once it is gone.

**Test.** `tests/jobs/protected_runs/test_protect_whose_inputs.py`.

**Cost.** A walk along each path with a link, once between two checkpoints, and along each newly missed path.

Reproducers: `jobs-link-hides-users-repointed-link`.
