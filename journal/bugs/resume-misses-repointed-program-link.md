# A resume ran the old program, though its link led to another

**Showed.** After `ln -sf new_model model`, the same command finished the old program with status 0. The reproducer is `resume-misses-repointed-program-link`.

**Found by.** A second outside check of 3982b716, on the operator's tools (model-run).

**Cause.** Only a bare name was marked in the checkpoint folder. The links that `execve` follows were not noted, and one that led to a library could lead anywhere, since code is not among the inputs.

**Fix.** The launcher marks where each program's path leads, and where `PATH` finds a wrapper's MPI program. The tracer notes the links of each later `execve`. A link that led to code has to lead to it or a copy, unless that is installed software.

**Test.** `tests/jobs/protected_runs/test_protect_program_links.py`.

**Cost.** With `--checkpoint-dir`, each `execve` stops for the tracer, which resolves its path.
