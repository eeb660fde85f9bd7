# A rollback swapped or split a file that was open for writing

**Problem.** The [care for readers and archivers](../readers-and-archivers.md) gave two wrong answers with status 0.

- A job script had its log open (`exec 9>>out`), and somebody held a lock on it. A rollback put a copy in its place, and all later output of the script went to the kept folder.
- Somebody renamed an output that the job still had open. A rollback copied it back, so the renamed file stopped at the fault and its lines were in both. A folder that was made again had mode 0700.

**Cause.** A lock was taken for a reader's before any writer was looked for. And a file that had been moved was taken to be finished.

**Rule.** A file that anybody has open for writing is neither swapped nor copied back.

- Every replacement for the sake of a reader or a lock first asks for writers. On a file server, other hosts' writers do not show. So there an exclusive lock counts as one, and an older file that the job only adds to stays in place.
- A file is put back only if each node's last `Usage` record says that it has closed it, and one of them has the file's present size and time. Otherwise the rollback refuses, as in 0.3.
- An older file that the job has reopened only to add to it counts as open. It may be a log, and its lines would be in both files.
- Nothing is put back if a process worked in a folder that has been renamed. It would stay in that folder, whose files have not gone back.
- Each folder's mode and group are logged before the first change below it.

`close` does not stop for the tracer, so it has to learn of that otherwise:

| Option | Verdict |
|---|---|
| Refuse whatever was open at the checkpoint | That is the very file that a model finishes, and an archiver takes |
| Always go on in the moved file | It is cut under the archiver, who may then compress the stump and remove it |
| Look when the rollback begins | The ranks are dead by then |
| Look once a second | A fault within a second of a close would end the job |
| **inotify, for the older files that the job has open** | Chosen. The tracer then reads the descriptors and mappings of the processes that had the file. Death closes files too, so each must still be alive afterwards, or be a command that has ended with status 0 |

A file that the job opens for each line is looked at once more at the end of each burst, and not at each close. A new file costs nothing. Records wait until the node's first change on that file system, so an idle version gets no log.
A shared undo does not read all logs, so it gives way to the undo by one node when something has to be put back.

**What is left.** A rotated log ends the job at a rollback. The undo could cut the moved file back instead, and let the job begin a new one, but that would split a file that was finished.
A writer on another host of a file server is still stranded if the file is also locked by a reader, and the job has locked or overwritten it.
