# Another case was taken for this one

**Showed.** With another `--wdir` or `-x`, a job exited with 0 and never ran, or gave the first case's answer. Resumed in a copy of its folder, it overwrote the original's results.

**Cause.** The folder recorded only the shape and the command, with its words joined by spaces.

**Fix.** It now records the variables of `-x` too, quotes each word, and has a mark for each host's working folder, with links resolved. It has marks too for the
program that `PATH` leads to, for the value of each bare `-x NAME`, and for the first MiB of a file on standard input. Any other is refused.

**Test.** In `tests/jobs/test_checkpoint_folder.py`: `test_another_case_is_neither_resumed_nor_called_finished` and `test_a_copy_of_a_run_does_not_write_to_the_original`.

**Cost.** A change of format. A run must be resumed where it began.

**Left.** Variables that `-x` does not name, or that describe the site as `PATH` does, are not compared, since a scheduler changes them at each run. Nor is input from a pipe.

Reproducers: other-case-called-finished, other-case-resumes-this-one, resume-in-copied-folder-writes-the-original
