# Another case was taken for this one

**Showed.** With another `--wdir` or `-x`, a job exited with 0 and never ran, or gave the first case's answer. Resumed in a copy of its folder, it overwrote the original's results.

**Found by.** The review of b32fbab.

**Cause.** The folder recorded only the shape and the command, with its words joined by spaces.

**Fix.** It now records the variables of `-x` too, quotes each word, and has a mark for each host's working folder, with links resolved. It has marks too for the
program that `PATH` leads to, for the value of each bare `-x NAME`, and for the first MiB of a file on standard input. Any other is refused.

**Test.** In `tests/jobs/protected_runs/test_checkpoint_folder.py`: `test_another_case_is_neither_resumed_nor_called_finished` and `test_a_copy_of_a_run_does_not_write_to_the_original`.

**Cost.** A change of format. A run must be resumed where it began.

**Then.** Cases that differed in an inherited variable, or in piped input, were still taken for one. To compare all variables would refuse every requeued job.
But a program reads a variable by its name, so those are compared that the command line, or a program or script on it, names (`launch/named_variables.hpp`). A
pipe's first 32 KiB are compared too, through `tee`. Test: `test_a_case_may_differ_in_what_it_inherits`. With `--checkpoint-dir`, a start now reads the
program once, and waits up to half a second for a pipe. A resume is refused if such a variable has changed, with the way to go on.

**Later.** The user's [libraries](case-behind-module-load-is-called-finished.md) and [modules](case-in-package-called-finished.md) now count too; the latter page says what does not. Slow input has [its own page](slow-pipe-case-called-finished.md).

Reproducers: other-case-called-finished, other-case-resumes-this-one, resume-in-copied-folder-writes-the-original, inherited-variable-case-called-finished
