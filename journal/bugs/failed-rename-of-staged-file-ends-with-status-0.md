# A moved rank's rename of a staged file failed unnoticed

**Showed.** The script went on to a wrong result, with status 0.

**Found by.** A check of the fixes from outside (model-run).

**Cause.** The failed call only left a mark for the next checkpoint, and writing the old name erased it. It left none if the folder had not been listed.
A `link` never left one, since it was failed as it was decoded.

**Fix.** The file's bytes have gone with its host, so its new name cannot be made. A rename, link, `truncate` or `utimes` of such a file ends the job at once, and names the file.

**Test.** `test_a_guest_does_not_go_on_without_the_new_name_of_a_missing_file`, in `tests/jobs/protected_runs/test_protect_staged_views.py`.

**Cost.** A moved rank that rotates an earlier job's local log needs `--same-files`, even if it never reads the old one.

Reproducers: failed-rename-of-staged-file-ends-with-status-0
