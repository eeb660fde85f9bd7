# Limits that no runtime can lift

Each of these was listed as a bug that loses data or gives a wrong answer. Each argument names two histories that look alike and need different answers.
A second reader (a model) tried to refute it, and what stood is [stated with the promises](../docs/promises.md#what-follows-and-what-does-not).

## A thawed rank without `--protect`

In one history the whole job was paused, and must go on (promise 6). In the other only this machine was, and it has been evicted.
Its memory and its clock may be the same in both, and a thread's next instruction is a store into a mapped file. None of our code runs before that store.

| Attempt to refute it | Why it fails |
|---|---|
| Survivors make the frozen node's kernel kill its ranks, by a socket with `F_SETSIG` | That would pass a test that uses `SIGSTOP`. But a paused virtual machine takes no packet until its threads run too, and a node that is cut off takes none at all |
| Arm a timer that kills when the lease ends | It fires in the first history too |
| Arm one that only stops the rank | `SIGCONT` discards it, and a guest's clock may stand still in the pause |
| Trap every write, and map no file for writing | That is `--protect`'s tracer, at its cost. And a pause just after the check defeats it too: only the file's server can refuse a late write |
| Survivors give the file a new inode | That is what `--protect` does. Without its records nobody knows the file, and survivors that have it open run on |

So [the gate in the C library](bugs/thawed-rank-writes-first.md) is the best that an unprotected job can have. `tests/jobs/faults/test_thawed_writes.py` shows that, and that under `--protect` no way of writing gets through.

## A write that nobody sees fail

A flush of `recovery.h` never returns, since its node is lost or its disk has stalled. In one history it had filled a hidden quota, and a write of the program failed.
In the other it had not, and the job must succeed (promises 11 and 15).

This argument was **refuted**: the program's own process can tell the two apart, and [now does](bugs/flush-reaches-hidden-quota.md#a-flush-that-never-answers).
It stands only for a write that goes past the C library, from a program that ignores the result.

## Which names a listing was for

`cat *.nc` and `cat a*.nc` make the same calls in a folder that has only `a.nc`. A new `c.nc` matters to the first and not to the second, which is an ordinary job and must resume.

| Attempt to refute it | Why it fails |
|---|---|
| Stand in for `glob` and `fnmatch`, and record the pattern | Shells and Python match names themselves, and a program may compare them by hand |
| Go by the order of the calls, or by the extension | [Tried](bugs/resume-misses-second-input-beside-the-first.md): both refuse ordinary jobs |
| Go back to before the listing | That is a new start, which the user can have by asking |

The result is also not wrong by promise 19: the file came after the listing, so a run without faults misses it too. The best is to say so, which `tests/jobs/protected_runs/test_protect_resume_notices.py` checks.

## A name that was only seen, and has gone

A job lists a folder after its checkpoint, and writes a file. Somebody removes an older entry, and the job is restored. In one history that file is a list of the entries.
In the other it is a log with times in it, and the job is OpenFOAM beside an archiver, which promise 27 lets go on. The calls are the same, and in both the new file differs from the old.

| Attempt to refute it | Why it fails |
|---|---|
| Refuse, at once or when a result differs | That ends the second history |
| Put the earlier result back | The job's memory and its later files come from the second listing, so they would be of two runs |
| Show the gone name for as many listings as the job had made | That gives the earlier result only if the job repeats its calls. One that lists by the clock is shown the name later, and fails when it opens it. And `ls -l` needs the status too, which only a stop for each `stat` can note |
| Do the work twice, with the name and without, to learn whether it matters | Times differ in any two runs |

The result is one that a run without faults gives too: one that pauses at its checkpoint while the file goes. `test_protect_gone_names.py` makes both runs.
That does not cover a user who took the file *because* the result was there, which is why [the earlier result is kept](gone-inputs.md).

Nothing is kept if the job saw the name only by a `stat` and has no `--checkpoint-dir`. That call does not stop for the tracer, and leaves no trace in the file system, so the history looks like one in which the job never saw the file.

| Attempt to refute that | Why it fails |
|---|---|
| Keep the results whenever a folder that the job uses has lost a name | An editor's backup that goes would set an ordinary job's log aside. It needs each such folder's names at each checkpoint, and the `stat` may be in any other folder |
| Stop for `stat` only after the rollback, and watch for a miss | The undo has run by then, and a miss of a gone file looks like a poll for `STOP` |
| Stand in for `stat` in the C library | Each call of each job pays to resolve and note its path, and static programs and `glob` pass by |
| Note it on a host with an NFS client, where `stat` stops anyway | **This would work there**, for a look-up in each such stop. It has not been built |

These were reasoned through, and none was built.

## One copy, and the OOM killer

The store has room for one version and a little more. At some moment the old version stops being whole, and the store then holds no more of the new one than that little.
The rest is only in the ranks' memory, which is what the OOM killer takes. If it does so on more nodes than the little has parity for, neither version can be rebuilt.

| Attempt to refute it | Why it fails |
|---|---|
| Overwrite node by node, or stripe by stripe | A restore needs one version whole. The order changes only which moment is the worst |
| Spend the little room on a third parity | Each parity covers one more node, and a peak that comes from the job's hosts strikes all of them. Covering all is a second copy |
| Keep the keeper alive when its rank is killed | The kernel kills all who share the memory, and goes on killing until it is free |
| Take no further checkpoint | Then one fault costs the whole run, which is the very loss at stake |

What can be done is to go on without the checkpoint. A job with a folder goes back to the version on disk. One without now keeps its undo records from the start, within the budget of
[versions that are kept for their age](fallback-checkpoints.md#versions-that-are-kept-for-their-age), and begins again. To keep them whatever they cost could fill the program's disk, and a job that needed one copy only later has dropped them already.

## A folder that has gone

In one history the checkpoint folder is moved to another file system, and the job crashes at once. In the other the job crashes, and the user makes a backup and removes the folder, to start afresh as the manual says.
`mv` does just that across file systems, so every disk is the same in both. Only the job could have seen the order, and it had no time to.

The wider claim, that no moved folder can be told from a removed one, was **refuted**: [a job that runs can look, and a hard link shows whether the folder still exists](bugs/folder-moved-far-starts-afresh.md).
The link needs a place on the folder's file system that does not move with it. If the working folder is elsewhere, the job has been given none, and promise 14 lets it leave nothing in other folders. Then a crash within 2 s of the move leaves only the search.

## Code that looks like input

A program may give any bytes that it reads the power of code: a namelist, a formula, a script for an interpreter of its own. The calls are those for a steering file, whose edit must not end a restart.
Without `--protect` a restart is a new run of the job's code on the files as they are, so reading the edited file is what the same command would do.

That this covers Python's `exec`, `csh` and a sourced file behind a link was **refuted**. Those interpreters show which texts they run: see [Python and csh](bugs/restart-runs-edited-file-of-python-exec.md), and [links](bugs/linked-folder-releases-sourced-file.md).

## A program that nobody saw

A static wrapper clears the environment, closes its descriptors, and starts a program of its own choosing, which ends while the agent is paused.
In one history that was `hostname` in a container, an ordinary job. In the other it ran on another MPI, as a job of one. Both leave a status of 0, and no code of ours ran in either.

| Attempt to refute it | Why it fails |
|---|---|
| Fail whenever no rank has joined behind such a wrapper | That fails the first history, and `mpiexec rclone ...` |
| Follow the wrapper with ptrace, or give it a seccomp filter that reports `execve` | Either takes the privileges from a setuid program, and containers are started through one (`starter-suid`, `newuidmap`). A perf event is dropped at such a program |
| Watch MPI libraries with inotify, whose events wait for a paused agent | An event names no process, so another user's job would fail this one. A container has its own libraries |
| Read the name of the dead process | It is 15 bytes without a path, and is the wrapper's own if that forks |

These were reasoned through, and not built. So the job [fails on any evidence](bugs/unseen-program-behind-static-wrapper-runs-alone.md), and otherwise warns. `tests/jobs/binaries/test_static_wrappers.py` has both.

## A command that runs twice

A node is lost just before a command such as `mail` takes effect, or just after. The survivors see the same in both, and the effect lies outside anything that a rollback can read or undo.
To skip the command loses it in the first history, and to repeat it doubles it in the second. A checkpoint after each command would only narrow the window.

## A pointer to a component, in MPICH's `mpi_f08`

The library gets a descriptor. These two were printed, with the size of the block on the heap, and are the same in every field:

| Argument | Built by | Element | Span | Stride | Bounds | Block |
|---|---|--:|--:|--:|---|--:|
| A pointer to `cells%x`, for two records of 8 bytes | gfortran 12 | 4 | 8 | 1 | 1:2 | 24 |
| Two integers from `reshape`, where the stack had held an 8 | gfortran 11 | 4 | 8 | 1 | 1:2 | 24 |

The second works on MPICH, so it can be neither refused nor read by its span. gfortran 11 is worse still: it describes the pointer as an array of whole records, which a program may also send.

Only the compiler tells the rows apart, so the argument was **refuted** for a program whose files name it, and [that is used](bugs/mpich-f08-pointer-to-component-sends-other-fields.md).
It stands for files that do not, and for gfortran 14, which itself leaves the span unset in an array and in its sections.

## A write to an inode that the undo cuts

Another host has the job's log open. In one history it only reads, as `tail -f` does, and must see the job's later lines. In the other it appends once, just after the undo's last look, and its line must not be lost.
Up to that look the two are the same. The first needs the job to go on in that inode, so it has to be cut. The cut leaves the same size and times in both.

| Attempt to refute it | Why it fails |
|---|---|
| It holds for every write, so only a whole copy is safe | That was **refuted** for a write by name: [the file is moved aside](cutting-without-a-lease.md) |
| Give the reader up, and always go on in a copy | The writer is then stranded too, and all of its later lines miss the log. And the old inode could never be dropped, as the next section shows |
| Truncate only if the ctime is unchanged | NFS 3 has that guard, but Linux's client offers no way to set it |
| Take the right to write away, or lock the file | A server lets the owner write, and an open descriptor too. Only a writer that locks would wait |
| Lease it through an NFS 4 delegation | A server grants none while another host has the file open |

## A write after the end, to a file without a name

A rollback has taken a file's name. In one history another host has it open, and writes after the job's end. In the other nobody has, and the job must leave nothing behind (promise 14). The server tells no client which it is.

This argument was **refuted** for the usual case: [the job takes the inode back](bugs/late-write-to-file-that-rollback-removed-is-lost.md#from-another-host) when it makes the file again.
It stands for a name that the job does not make again, and for a file that was replaced because a silent node may still write to it, which must never be the job's again. On NFS that writer gets `ESTALE`.

## An edit that the job overwrites

Somebody stores into a file that the job has mapped, and the job stores over that. In the other history only the job stores. No call is made in either, and the file ends the same.
The job destroys that edit without a fault too. What a rollback adds is that the job's answer to it is undone.

| Attempt to refute it | Why it fails |
|---|---|
| Save the file when `inotify` shows a write | [That is done](bugs/rollback-drops-edit-of-mapped-file.md). A store, or a write from another host, gives no event |
| Save it when somebody closes it | Tried. The job may be quicker, an editor may keep its mapping, and the event does not say who closed |
| Read the file every millisecond, and ask the page tables whether the job has stored | The job may answer within the millisecond |
| Write-protect the job's mapping | Only a trap at every store is sure, at thousands of times its cost. And a `read` into that memory would fail with `EFAULT` |

The same goes for an edit that a `write` overtakes, after the tracer's look or while the write is in a client's cache. The job had chosen those bytes before the edit, so they are no answer to it.

Any other `write` is no limit, since the tracer can read what it is about to replace. [It does](bugs/rollback-reverts-users-edit-of-rewritten-file.md#large-and-busy-files), but for two cases, on a file server or with several writing nodes, that are a known issue.
In both the job is busy with the file, so that its own writes hide the edit's time:

| The job then | A look would cost |
|---|---|
| Overwrites bytes that this process has not yet written: another host's new ones, or old ones that have been saved ahead | A stop and a call to the server for each write of ranks that fill a file together |
| Removes or replaces a file over 64 KiB that it has made. After a pause, only the removing host's part is read | Fetching each temporary file back |

Nor can the tracer look into a file whose mode forbids that. It ends the job there only at a sign of an edit, since to do so at each rewrite [refused sound jobs](bugs/rollback-reverts-users-edit-of-rewritten-file.md#on-real-nfs).

**No way without that cost was found.** Take two histories of a busy file, one with an edit that keeps its size. The job's next flush gives both the same time, so they differ only in those bytes on the server, and then not at all.
Whoever tells them apart has to ask the server between the edit and that flush, or hold on to the bytes. That has to be done in the history without an edit too, which is the ordinary job. That shows a price, and no limit.

| Attempt | Why it fails |
|---|---|
| Ask only for the file's time before each write | It is still a call for each, and other hosts' writes move the time too |
| Read ahead, once for many writes | It misses an edit that comes after that read |
| Keep a link to the removed file, as for an older one | All temporary files would take room until the next checkpoint |
| Hash what the job reads, since only then can it answer an edit | Each `read` would stop, and HDF5 and MPI-IO open their outputs for reading too |
| Have the server tell, by a delegation | NFS 3 has none, and two writing hosts get none |

Promise 19 covers a part. If the job has not read the edit, and repeats its write or removal after the rollback, the files end as in a run without faults in which the edit came just before that call.
If it has read the edit, its answer is undone too. If it takes another course, the edit would have stayed. No run without faults ends like those two, and the tracer cannot tell them from the first, so the issue stays whole.

## An edit amid the job's writes

The job has an input of over 64 MiB open on a file server, and adds to it. In one history somebody changes a byte in place between two of those writes, and in the other nobody does.
The second write replaces both times, so the two differ only in that byte. The job has not read it, and no checksum has it.

That the job's write hides *every* edit was **refuted**: [one before, between or after its bursts is now refused](bugs/edit-with-old-time-passes-before-chmod.md). A burst ends one or two seconds after its last write, and has no end if its node is lost.

| Attempt to refute the rest | Why it fails |
|---|---|
| Look at the ctime before each write | That is a flush and a call to the server for each write, and the edit may come between the look and the write |
| Count the changes, by NFS 4's attribute or NFS 3's times from before a write | Linux shows neither to a program |
| Take a checksum before the first write | The job waits while all of the file is read. One that is taken in the background may already have the edit |
| Refuse every such rollback | That ends the second history, an ordinary job |

The result is one that a run without faults gives too. The undo takes back the job's writes and leaves the edit, so processes and file are as if the job had paused at its checkpoint while the edit was made.
`test_an_edit_amid_the_writes_acts_as_one_just_after_the_checkpoint` makes both runs. That would not hold if the undo took back a part of the edit. It was tried with an edit of two bytes, one of them on or beside the job's own write, and those rollbacks were refused.

## A checkpoint of a hang, or of a doomed rank

In one history a loop converges, or a signal's flag only asks for a report. In the other the loop is endless, or the flag kills. They look alike for as long as one likes.
A store with room for k checkpoints has to drop one for the next. Let the trouble have begun just after the one that it drops. A store that drops none leaves the healthy job unprotected.

| Attempt to refute it | Why it fails |
|---|---|
| Always keep the start of the run, which takes no room | Its undo records do, without bound. And to go there [removes all results](bugs/crash-loop-removes-all-results.md), for a cause that may lie outside the job |
| Take no checkpoint after a signal, or while no rank calls MPI | Healthy jobs do both for hours |
| Compare two images of a rank that spins | An endless loop may count, and a rank that waits for a file changes nothing |
| Keep a second version in memory | That makes k two. It costs every job half as much memory again, and the next checkpoint defeats it |

So a folder [keeps older versions, and a job tries them](fallback-checkpoints.md#trying-an-older-one). A job without a folder has only its newest.

## The same bytes from another command

**This is a price, and no impossibility.** A second reader refuted it as a limit, and the bug stays open.

A finished step has appended `2` to an empty `table`. In one history the script now runs `: >table; printf 2 >>table` before that step. In the other, the user has run `touch table`, or has copied the case without its times.
The step arrives with the same words, records and descriptors, and the file has the same bytes and a newer time. The first history needs `22` or a refusal, and the second `2` or a refusal.

| Way out | Its price |
|---|---|
| Compare the inode or the time of birth | `: >table` keeps both, and a copy keeps neither |
| Put an extended attribute on the file | It outlasts the truncation, and a plain command sets none |
| Refuse if the size is as the step left it, and the time is not | It takes a few lines, and is safe. But it refuses the second history, and a script whose plain `sort -o table table` follows the step. It misses a command that writes the same bytes and more |
| Reserve room past the file's end, which a truncation frees | On ext4 that tells `: >table` from `touch`. It was not tried on NFS, an append may use the room up, and `rm table` still looks like a copy |
| Refuse only if the script has been edited too | It needs the script's digest in the record. It was not tried |

We have not paid for a rare loss with the refusal of ordinary scripts.

## A step in a batch job of its own

Five batch jobs come to the steps `mesh`, `solve`, `mesh`, `x` and `solve`, and share no caller. In one history `x` has been put in, and refines the mesh. In the other it is a second solver for the same mesh, and the user has submitted `solve` again by mistake or in a loop over all cases.
The arrivals and records are the same. The first history needs a refusal, and the second a skip.
That does not prove that no fix exists, since to refuse both would be safe. It was not tried: it needs the order of visits in each record, and so a new format, and it would refuse a sweep to which a case has been added.
