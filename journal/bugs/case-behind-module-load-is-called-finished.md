# A case was called finished if its wrapper computed the path of its program

**Showed.** Behind `module load`, or `exec "$(find ...)"`, a second case that differed in a variable exited with 0 and never ran, or went on from the first one's checkpoint.

**Found by** the author of [an earlier fix](case-behind-wrappers-path-is-called-finished.md), who left it open.

**Cause.** The launcher guessed the program from the words of its scripts. Three fixes had each added a way to guess.

**Fix.** The tracer sees every file that a protected job executes or opens. With a checkpoint folder it reports the programs, scripts and user's own libraries among them, and the
agent notes each path there. The folder also keeps a checksum of each of the launcher's variables. A later run that has changed any looks for those names in what was run.
If a finished job's program is gone, every changed variable counts. The guesses through `PATH` and through a script's folders are deleted. Files that the command plainly names are still read, since a later stage may not have run yet.

**Test.** `test_whatever_the_job_has_run_names_the_variables_of_its_case` and the test after it, in `tests/jobs/protected_runs/test_checkpoint_folder.py`.

**Cost.** Format: `.tocsin-code.*`, at most 1,024 from a node in one run, and `.tocsin-inherited.*`; the launcher's and the tracer's messages. With `--checkpoint-dir`, one more `statx` when a
file is opened to be read. More resumes are refused for a variable that does not matter, each with the way to go on. A start that has changed no variable now reads no program.

**Left.** A variable that only an input file or a library of the site's names counts only with `-x`.

Reproducers: case-behind-module-load-is-called-finished, case-behind-tilde-is-called-finished
