# A rollback leaves a folder in place, and hides it from the job

**The problem.** Tasks of an array each run `mkdir -p results`. One goes back past that call. Removing the folder cost a task on another host its result, and a file of that task's, or an ignored one, ended the rollback.
[Renaming the folder aside](bugs/shared-folder-in-rollback.md) helped only a process that could be seen, and caused three bugs of its own, since the other task's paths changed.

| Option | Verdict |
|---|---|
| Leave the folder, and let the job see it | Wrong with status 0: a script that writes a header only into a folder that it has just made, or a plain `mkdir` that now fails |
| Leave it only if it is not empty | A distant process that has only gone into it is the very case that loses data |
| Leave it, and hide it from this job until its `mkdir` comes again | Chosen. It needs every look-up to stop, but only after such a rollback, when `stat` mostly stops anyway for the old ctimes |

The choices within that:

| Question | Answer, and what was rejected |
|---|---|
| Where is the mark? | A symbolic link in the journal, named by a hash of the path. An extended attribute is missing on NFS 3, and a file in the folder would show to others. Inode numbers differ between the clients of some file systems. A node keeps the set of noted paths, so any other path costs no call to the server |
| Does a repeated `rmdir` run? | Not as often as the undo has taken one back, and after that it does. To spare the folder for good was the first plan, but then a `mkdir` lock that two jobs share is never released |
| What if the name is needed, as after `mv out out.old; mkdir out`? | The folder is removed, as before. No run without faults keeps both |
| What if the job had also removed or renamed it, and somebody's file is there? | The rollback refuses, before it changes anything. Otherwise the repeated `rm -r` would destroy a file that was written after it |
| A folder that the undo itself has made anew? | It is removed at once: nobody can have used it |
| A folder that is never made again? | To keep all would leave one `tmp.XXXXXX` for each rollback. At the job's end it goes if it is empty and no process on the host works in it. On a file server, where others cannot be seen, it must also be private or have been removed by the job. The rest are named |

A revealed folder gets the mode that `mkdir` asks for. If its owner, group or extended attributes are no longer those of a new one, it is removed and made afresh.

**A wrong guess.** The search for other people's new files, by their time of birth, took a hidden folder for one, and the folder above kept a late time. The random operations found it.

**What it costs.** After such a rollback, each look-up by path stops once, and the tracer resolves its path while any note is left. An undo writes one link for each folder, and on a file server syncs it.

**Left.** A process in another pid namespace that works in an empty local folder, which the job never makes again, loses it at the job's end. A rename of a folder above removes a hidden one.

Tests: `tests/snapshot/files/test_left_folders.py`, which compares random calls after rollbacks with an unwatched process, and `tests/jobs/protected_runs/test_protect_working_folders.py`.

## The rules as built

A rollback does not remove such a folder, since another task of an array may have files in it, or work in it from another host. The folder stays, and is hidden from this job alone until the job makes it again.

| Then | What happens |
|---|---|
| The job repeats a removal of it | It is only hidden again. If somebody has put a file there since the rollback, the job meets that file, as a slower run would |
| Something else needs its name, or a folder above it is renamed or removed | It is removed. If it holds somebody else's files, the job sees it from then on |
| The job ends without making it again | It is removed if it is empty and no process on the host works in it. On a file server it must also be private, as from `mktemp -d`, or have been removed by the job. Otherwise it stays, and the job names it |

After such a rollback, and after one on a file server that takes names away or that the nodes have shared, `stat`, `access` and `execve` stop for the tracer, until the next rollback.
On a host with an NFS client they always do.
