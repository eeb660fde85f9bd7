# An empty `--protect-ignore` ignored every file

**Showed.** With `--protect-ignore "$UNSET"` no file went back, and the job exited with 0.

**Found by.** The review of b32fbab.

**Cause.** Every path begins with the empty one.

**Fix.** The parser refuses an empty value for any flag.

**Test.** In `tests/jobs/protected_runs/test_checkpoint_folder.py`: `test_an_empty_path_is_refused`.

**Cost.** `--events ""` and the like no longer mean "none".

Reproducers: empty-protect-ignore-ignores-all
