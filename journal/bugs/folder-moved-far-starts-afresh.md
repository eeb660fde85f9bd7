# A run begins afresh if its folder was moved far before a crash

**Showed.** `saved` became `archive/may/runs/saved`, and the job was killed. The same command ran from the start, with status 0.

**Found by.** [A reading of the manual's caveats](../checks/caveats.md) (model-run).

**Cause.** [The search for a renamed folder](folder-renamed-elsewhere-starts-afresh.md) looks only nearby.

**Fix,** in part. If the folder is not nearby, the first host walks that file system, the nearest folders first, through those that are the user's own or shared for writing. So the case above is refused, with the new name.
The test for a find is the same as before, so no job that should start afresh is refused. The walk stops after 5,000 folders or 100,000 names, since every `rm -r saved` of an unfinished run pays for it, perhaps on a file server.

**Left.** A folder beyond that bound, behind one that only another user can write, on another file system, or on the own disk of a later host. A folder that is gone looks the same as one of those,
and the manual tells users to remove the folder in order to start afresh. So to refuse whenever the undo records show a checkpoint would refuse those users too.

**Test.** The last case of `test_a_run_does_not_begin_afresh_if_its_folder_was_renamed_just_before_a_crash`.
[`folder-moved-far-starts-afresh`](../../tests/known_bugs/store/folder-moved-far-starts-afresh) now has 6,000 folders in the way, and is expected to fail. Its control is the first reproducer.

At first the walk stopped at a project's shared folder, which a check of this fix found (model-run). That reproducer is `folder-moved-within-project-starts-afresh`.
