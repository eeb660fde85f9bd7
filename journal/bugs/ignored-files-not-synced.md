# Results that were written at an ignored path were not synced

**Showed.** A job filled a folder under `--protect-ignore`, and moved it into its results. After a power cut it was "already finished", and those files were empty.
So were files that had stayed at the ignored path.

**Found by.** A tester of the operator's tools.

**Cause.** Only recorded changes were synced, and a folder's rename stood for the folder alone.

**Fix.** A file at an ignored path is synced if it was opened for writing since the last checkpoint, or was open then. If a folder is renamed from or to such a
path, its file system is synced.

**Test.** `test_so_do_those_that_it_has_written_at_an_ignored_path`, in `tests/jobs/protected_runs/test_protect_resuming.py`.

**Cost.** With `--checkpoint-dir`, a checkpoint waits for ignored files too, scratch files among them. Ranks run meanwhile.

Reproducers: folder-from-ignored-not-synced
