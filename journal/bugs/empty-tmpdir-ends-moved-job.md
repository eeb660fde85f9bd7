# A rank that worked in an empty `$TMPDIR` could not move

**Showed.** Its drain was refused, and its host's loss ended the job, if the new host lacked that folder.

**Found by.** The outside check of 3982b716, on files (model-run).

**Cause.** A folder was carried only if the job had changed it, or something in it.

**Fix.** An empty folder of the user's that a process holds at a checkpoint is carried too. One with staged files is not, since an empty copy would hide that those are missing.

**Test.** `test_an_empty_working_folder_moves_with_its_rank`, in `tests/jobs/protected_runs/test_protect_moves.py`.

**Cost.** None.
