# A case that differed in a variable could still be called finished

**Showed.** A second case with the same `--checkpoint-dir` exited with 0 and never ran.

**Found by** a tester of the operator's tools, who attacked [the first fix](other-case-called-finished.md).

| Cause | Fix |
|---|---|
| Every `*PATH`, `HOST*` and `SLURM_*` was taken for the site's, even after `-x` | Only the known search paths and host names are, and never the index in an array |
| Fortran's literals run into each other, so a name was no whole word | In a binary that reads variables from Fortran, a part of a word counts |
| The program that a wrapper runs was not read | The programs that a script names are read too |

**Test.** `test_any_variable_that_the_program_reads_tells_cases_apart` in `tests/jobs/protected_runs/test_checkpoint_folder.py`.

**Cost.** With `--checkpoint-dir`, a start looks up as many as 4,096 words of its scripts as files. More resumes are refused for a variable that does not matter, each with the way to go on.
A program whose path a script computes has [its own page](case-behind-module-load-is-called-finished.md).

Reproducers: other-case-by-variable-is-taken-for-this
