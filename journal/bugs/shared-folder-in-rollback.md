# A rollback cannot take back a folder that another job has come to use

**Showed.** Two tasks of an array each run `mkdir -p results`. The one that came first goes back past that call. If the other has put something there, the first job ends, naming it.
If the other only has it as its working folder, it is removed and made anew, and the other's later writes fail.

**Found by.** An independent tester of the operator's tools.

**Cause.** The undo has to remove the folder, or the repeated `mkdir` would fail.

**Not fixed**, and no code was tried. To leave the folder is right for `mkdir -p`, and gives a wrong answer with status 0 for a program that writes a header only into a folder that it has just made.
To end the job whenever a process stands in the folder would do so for every user who watches from a shell, and cannot see other hosts. The right cure hides the folder from
this job alone until it makes it again, which needs every lookup to be traced. A resume now refuses before it has undone anything.

**Tests.** [`sibling-in-shared-folder-ends-job`](../../tests/known_bugs/undo/sibling-in-shared-folder-ends-job) and [`rollback-removes-siblings-working-folder`](../../tests/known_bugs/undo/rollback-removes-siblings-working-folder), which are expected to fail.

**Cost.** None.

Reproducers: `sibling-job-in-shared-mkdir-ends-job`, `rollback-removes-siblings-working-folder`.
