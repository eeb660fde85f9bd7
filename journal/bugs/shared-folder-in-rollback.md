# A rollback cannot take back a folder that another job has come to use

**Showed.** Two tasks of an array each run `mkdir -p results`. The one that came first goes back past that call. If the other has put something there, the first job ends, naming it.
If the other only has it as its working folder, it is removed and made anew, and the other's later writes fail.

**Found by.** An independent tester of the operator's tools.

**Cause.** The undo has to remove the folder, or the repeated `mkdir` would fail.

**Fix.** An empty folder that is the working folder of a process outside the job is set aside: it is renamed to `.tocsin-aside-NAME`, which the job's listings leave out.
So is one that holds only such folders. When the job makes `NAME` again, the tracer renames that folder back in place of the call. The job thus sees exactly what it would after a removal, and the other process keeps its folder.
If the job ends without having made it, an empty one is removed, and any other gets its name back, with a number if that is taken.

To leave the folder in place is right for `mkdir -p`, but gives a wrong answer with status 0 for a program that writes a header only into a folder that it has just made.
To end the job would do so for every user who watches from a shell.

**Test.** `tests/jobs/protected_runs/test_protect_working_folders.py`.

**Cost.** One more look-up for each `mkdir`. An undo that removes a folder reads `/proc` once.

**Left.** Until the job has made the folder again, the other process cannot reach it by its full path, and `getcwd` gives the hidden name.
Only this user's processes on the host that undoes are seen.
A folder that already holds somebody else's files still ends the job, and a resume is refused before it has undone anything.
To set that aside too was tried. The case then passed, but the other task failed and lost its result if it wrote before the repeated `mkdir`, since its path was gone. That is worse, and was dropped.
If the job has made, removed and made the folder since its checkpoint, it repeats that removal on the one in which the other works.
The other may be [a protected job too](sibling-in-aside-folder-appends-twice.md). The right cure for all of these leaves the folder in place, and hides it from this job alone, which needs every look-up to be traced.

**Then.** Setting aside has been replaced by [leaving the folder in place](../left-folders.md), which cures all that was left.

Reproducers: `sibling-job-in-shared-mkdir-ends-job`, `rollback-removes-siblings-working-folder`.
