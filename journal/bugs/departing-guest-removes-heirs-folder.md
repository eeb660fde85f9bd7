# A guest that left took away a folder that the heir's rank had made too

**Showed.** Both had run `mkdir -p`, the guest first. Once it had moved on, the heir's rank got ENOENT in that folder.

**Found by.** A check of the fixes from outside (model-run).

**Cause.** The tracer fails a `mkdir` of a name that is taken before it records anything, so the heir's node never became an owner.

**Fix.** Every `mkdir` is reported to `OwnedPaths` first. A rank that has only looked at the empty folder, as with `[ -d d ] || mkdir d`, [no longer sees it](guest-sees-its-new-hosts-files.md).

**Test.** `test_a_guest_leaves_behind_a_folder_that_its_heir_has_made_too`, in `tests/jobs/protected_runs/test_protect_others_entries.py`.

**Cost.** One look-up in a map for each `mkdir`.

Reproducers: departing-guest-removes-heirs-folder
