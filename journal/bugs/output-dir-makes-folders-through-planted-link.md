# `--output-dir` made folders through another user's link

**Showed.** The job was refused, but only after it had made the folder. The reproducer is `output-dir-makes-folders-through-planted-link`.

**Found by.** The outside check of 3982b716, on security (model-run).

**Cause.** The folders were made before the way was checked.

**Fix.** Each is made in a parent that was reached by trusted links.

**Test.** `test_no_output_folder_is_made_through_another_users_link` in `tests/jobs/launching/test_other_users.py`.

**Cost.** None.
