# A call in a read-only folder revealed a hidden folder

**Showed.** After a rollback, `mkdir` succeeded in a read-only folder, or the job saw a folder there that it had not made yet.

**Found by.** The generated file jobs, on e21f217d. The outside check of that commit, on protected files (model-run), found the `mkdir`.

**Cause.** The tracer stood in for the `mkdir` without checking rights. And when it could not remove a hidden folder that was in the way, it took that for a sign of somebody else's files.

**Fix.** A new name in the place of a hidden folder needs the rights to the folder above. A hidden folder is removed even if that is read-only.

**Test.** `test_refused_calls.py`.

**Cost.** None.

Reproducers: refused-call-shows-hidden-folder, mkdir-in-read-only-folder-succeeds-after-rollback
