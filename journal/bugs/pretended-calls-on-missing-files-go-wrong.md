# Calls that only pretended to work on a missing staged file went wrong

**Showed.** In seven ways, after [the first fix for globs](glob-misses-staged-inputs-of-moved-rank.md). No release had that.

| Reproducer | Showed | Now |
|---|---|---|
| staged-input-moved-into-own-folder-vanishes, rename-of-staged-input-is-undone-on-first-host | A rename changed only the node's list, so the file vanished or came back | It fails, and counts as misleading |
| listed-staged-file-fails-rename-onto-a-file | A rename, link or `chmod` failed unnoticed | Likewise |
| appended-log-measures-zero-by-descriptor | `ftell` lacked the old size | The file has a hole of that size |
| listed-empty-staged-file-cannot-be-opened | `cat *.err` failed | Empty files are not listed |
| listed-file-of-new-host-fails-stat | A listed leftover of the new host was then denied | It is found |
| removal-of-staged-file-refuses-resume | The file counted as a missed input | The removal is noted |

**Found by.** An outside check of the fixes for hosts' local files (model-run).

**Cause.** The tracer answered calls from the list of staged files alone, and other calls and other hosts did not agree with those answers.

**Fix.** It answers only `stat`, `access` and `unlink`, for a listed file. All else is done for real, or ends the job.

**Test.** `tests/jobs/protected_runs/test_protect_staged_views.py`.

**Cost.** A guest cannot rename such a file.

Reproducers: staged-input-moved-into-own-folder-vanishes, rename-of-staged-input-is-undone-on-first-host, listed-staged-file-fails-rename-onto-a-file, appended-log-measures-zero-by-descriptor, listed-empty-staged-file-cannot-be-opened, listed-file-of-new-host-fails-stat, removal-of-staged-file-refuses-resume
