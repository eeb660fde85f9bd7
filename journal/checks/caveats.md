# The caveats and contradictions in the manual of 3982b716

A reading of release 0.3.0's documents found 90 caveats that took back a [promise](../../docs/promises.md), and 37 contradictions. This is the state of each at 60c27121.
The verdicts are model-labelled. A † marks what was run, once, as root, on a61e0e5b. All the rest was read, mostly in the journal and the manual, and in a few cases in the source.
No test of a fix was run again. A caveat with several parts stands under the worst that is left. Numbers are those of the promises.

## Cured (10)

| Caveat | Evidence |
|---|---|
| SIGTERM that ends `tee` too | [Fix](../bugs/sigterm-behind-tee-saves-nothing.md) |
| A returning disk, or a job's tidying, blocks a resume | [Fix](../bugs/returning-disk-blocks-resume.md), [fix](../bugs/removal-of-empty-files-blocks-resume.md) |
| `MPI_Scatter` with too large a count † | [Fix](../bugs/scatter-with-large-recvcount-is-wrong.md). Each of 8 ranks had right data or an error |
| `status --json` and `doctor` hide failures † | [Fix](../bugs/small-lapses-of-the-tools.md) |
| Bad ports or tight memory end a job that has its checkpoint | [Fix](../bugs/bad-ports-end-job-that-has-disk.md), [fix](../bugs/one-copy-job-ends-after-two-losses.md) |
| A crash in `fi_av_remove` | [Fix](../bugs/forgetting-a-dead-peer-crashes-libfabric.md). `psm3` can still abort, but is no default |
| Sent buffers stay readable on a fabric | [Fix](../bugs/sent-buffer-stays-readable.md). They are readable during the send, as the wire is |
| A late read on `verbs` | [Fix](../bugs/late-read-gets-other-data.md). The checksum catches a fork before Linux 5.12 |
| Python's `Manager` prevents checkpoints | [Fix](../bugs/python-manager-prevents-checkpoints.md). Any other obstacle is named, as 18 asks |
| A second start takes a suspended job's folder | [Fix](../bugs/suspended-job-loses-its-folder.md). One that cannot be reached is fenced, as 8 allows |

## Bugs that were among the known issues (18)

| Caveat | Since 3982b716 |
|---|---|
| The OOM killer on three nodes with one copy | [No fix is possible](../memory-limits.md) |
| Ranks outgrow the store's margin | The node and its share now survive ([fix](../bugs/oom-killer-takes-agents.md)). A leap into the last eighth strikes with a disk too |
| A hang replaces the good checkpoint | A folder now keeps older ones ([fix](../bugs/hang-of-messages-replaces-good-checkpoint.md)). No runtime can tell a loop of messages from work |
| A write just before a rollback's cut | Unchanged |
| A thawed node's stores and direct calls | Unchanged |
| A resume misses a new input | Narrowed to names unlike the old ones ([fix](../bugs/resume-misses-new-file-in-listed-folder.md)) |
| A node falls silent in a call by path | Narrowed to rarer calls on a file server ([fix](../bugs/silent-node-in-rename-ends-job.md)) |
| A lost node's ranks fit on no one host | Unchanged |
| Other MPIs' binaries | `RTLD_GLOBAL` is left. `DT_RPATH` and traps are cured. C++ bindings and `float16` are not in MPI 4.1, and the missing Fortran calls are named |
| Resets, ports and silent pipes under Slurm | The pipe is cured ([fix](../bugs/silent-pipe-blocks-resume.md)) |
| Unusual wrappers | The error handler is cured ([fix](../bugs/static-wrapper-drops-initial-errhandler.md)) |
| A sound, full port is evicted | Unchanged |
| A pid namespace or a provider's sockets prevent checkpoints | The first is now named ([fix](../bugs/pid-namespace-prevents-checkpoints.md)) |
| Very slow ports, and loss in bursts | Unchanged |
| Late evictions | Unchanged |
| NFS 4's lease holds up a rollback | Cured only for the checkpoint folder ([fix](../bugs/nfs4-dead-host-holds-up-checkpoint-folder.md)) |
| What a killed node leaves behind | The daemon is left, and so are hidden files. A failed close is cured ([fix](../bugs/failed-close-keeps-folder-from-removal.md)) |
| Memory grows with each death | Unchanged |

## Bugs that the known issues lacked (19)

Each was proposed as a line of the README. Only the one with † was reproduced.

| What is left | Promise |
|---|---|
| Somebody's write to a removed or replaced file is lost once that is dropped, or without hard links | 19 |
| Lustre's whole seconds can hide an overwrite, going by its manual | 19 |
| A failing job without `--checkpoint-dir` saves nothing. The lost majority is cured ([fix](../bugs/lost-majority-before-first-flush-saves-nothing.md)) | 22 |
| A stored run needs its old build if the folder has no copy that can be run | 23 |
| A folder that is moved far away lets the run begin afresh. A nearby one is found ([fix](../bugs/folder-renamed-elsewhere-starts-afresh.md)) | 12 |
| A write by `sendfile` or `splice` can race with another thread's seek. Plain writes are cured ([fix](../bugs/rollback-misses-write-after-other-threads-seek.md)) | 19 |
| An edit of a large input passes if it keeps the size and time, and the job then renames the file. Later edits are caught ([fix](../bugs/edit-with-old-time-passes-after-chmod.md)) | 19 |
| A moved rank lists its new host's staged files, and is unguarded beyond 512 names or without a shared undo folder. The rest is cured ([fix](../bugs/guest-sees-its-new-hosts-files.md)) | 18 |
| Two hosts make one name in a tick on NFS 3; `execve` runs a replaced program on NFS | 19 |
| A rollback sets the time back over an edit that it leaves † (the edited file was dated 2020 again) | 19 |
| A very short program behind a static wrapper runs alone if the agent gets no core. It is rarer now ([fix](../bugs/static-wrapper-runs-jobs-of-one.md)) | 14 |
| A restart misses an edit of what `csh` sources or Python `exec`s. Other shells are cured ([fix](../bugs/restart-runs-edited-sourced-file.md)) | 17 |
| An ignored signal cuts a direct or static read of `/dev/urandom`. Other calls are cured ([fix](../bugs/ignored-signal-cuts-read-of-urandom.md), [fix](../bugs/ignored-signal-interrupts-thread.md)) | 18 |
| A moved rank's first read of an `sbcast` copy ends the job | 20 |
| Before Linux 5.2, an error at `close` on NFS goes unnoticed | 22 |
| `mpiexec --join` needs a listed host in the job. `tocsin join` is cured ([fix](../bugs/tools-lose-job-whose-first-hosts-are-gone.md)) | 21 |
| No restart after a locked, inherited input has been read, or with a new module of an old name | 20 |
| Before Linux 5.6, a write on FUSE to a renamed file may end the job | 18 |
| A static command that repeats its caller's `flock` hangs. The robust mutex is cured ([fix](../bugs/main-thread-keeps-robust-mutex.md)) | 20 |

## Still only suspected (3)

| Caveat | State |
|---|---|
| Old pids, orphans, death signals and a high `signalfd` | Pids are cured ([fix](../bugs/old-pid-names-another-process.md)). A command that runs twice is what a rollback means |
| Drains that end a job | Silence is [no longer consent](../moving-ranks.md). One sighting, with an inherited input, is unexplained |
| A rollback blames somebody else for the job's own race | Seen twice, and not repeated for this check |

## Limits (40)

Each breaks no promise, or the journal shows why it cannot be mended.

| Caveat | Why it is no bug |
|---|---|
| Others' bytes may go to a kept folder | 19 says so |
| Images in the folder have no parity | A damaged one gives the clear error of 12 ([fix](../bugs/damaged-image-is-blamed-on-hosts.md)) |
| A resume needs the undo records | A clear error, after the user's own removal. They are kept young against purges ([fix](../bugs/purged-record-makes-saved-run-useless.md)) |
| Nothing is confirmed after most disks are lost | [Any other rule breaks 12](../disk-majorities.md) |
| A stalled disk is left out, or blocks a restore | 12 holds, and the wait is named |
| Three nodes lost together | 12 covers two |
| A preemption's notice runs out | It costs only time, within the two losses of 12 |
| Output is dropped while the launcher is away | The job goes on, and a launcher that lives exits with 1 |
| Removing an undo folder removes kept bytes | It is the user's act. The manual now says to save them first |
| A killed node's last events | No promise |
| Inputs that are not compared | The job sees them as a slower run would |
| `PATH`, `LANG`, `_*` and the like do not identify a run † | The resumed run is the old one, whole, with its old values. It does not say that they differ |
| `--max-restarts` undoes no write | Only `--protect` promises that |
| A replacement's inherited offset †, and unprotected blocks | [Only the program knows](../bugs/inherited-offsets-of-nodes-and-caller.md) what it needs. A replacement read the second record for the first, with status 0 |
| Sums over `MPI_COMM_TYPE_SHARED` | [Its ranks must share memory](../reduction-order.md) |
| Jobs with no disk in common are ordered by the clock | [Nothing else relates them](../histories.md) |
| `sbatch` deletes colons; `--mca` is ignored | No promise, and the script never sees the colon |
| MPICH's `hvector` extent † (17, where the standard gives 24); unchecked sections and dynamic windows | [Rounding would change working programs' data](../bugs/unaligned-hvector-has-short-extent.md). MPI leaves the others to the program |
| A revoke cuts `mpi_error_uniform` short | 10 covers agree and shrink |
| Half of the nodes fall silent | 9 says so |
| Local files that cannot be carried | Named, as 18 asks |
| A changed input ends a rollback | No fault of the covered kinds, and going on could break 19 |
| A resume is refused for a variable or a new file | A clear error. An empty `STOP` now passes ([fix](../bugs/empty-stop-file-refuses-resume.md)) |
| A finished run's command exits with 1 † | Nothing was run, so 14 holds |
| A hidden quota stops a job of `recovery.h` | [Every other way loses output](../bugs/flush-reaches-hidden-quota.md). A plainly full disk is cured ([fix](../bugs/other-writer-during-flush-ends-job.md)) |
| A full disk stalls and then fails the job | 22 says so |
| A killed keeper or a failing spill disk costs its node | 15 allows that |
| SIGTERM in a deadlock saves nothing † | 22 demands it |
| Others' changes, long paths and append-only files end a rollback | Named, as 18 asks |
| GPUs, sockets, io_uring and static wrappers | Likewise |
| Endless kills with no new checkpoint end a job | No minority's removal would cure it, so 20 holds |
| Names die with rank 0; spawns and ports stay within the job | Each is an MPI error. Null handles' names † and `MPI_PROC_NULL` in a graph † are cured |
| `MPI_Irecv` alone does not release a sender on its node † | MPI allows it. A send of 512 KiB waited out the receiver's sleep |
| Some collectives wait for all members | MPI allows it |
| A hang is only reported | Ending a program's own hang is not promised |
| A stalled folder holds up checkpoints or the job | The wait is named, as 16 asks |
| Shrinking a half-made communicator | It waits for a live member that never calls, so 2 holds |
| A join waits until every node answers | The silent one is evicted first |
| Kept bytes, an empty folder and an attribute † stay | 14 allows the first two, and the third is no temporary file |
| Untried hardware and file systems | The README says so. CI now runs one job under a real cgroup, but none with `--protect` on `verbs` |

## Contradictions that were mended in the manual (18)

| Subject | What holds |
|---|---|
| Any ranks may be killed, but not their keepers | The page on sizing says both |
| Broken promises are bugs, yet "22 is kept only in part" | The exceptions to 8, 19, 21, 22 and 23 that are bugs have left the page of promises |
| Two lost disks, against a majority of disks | Both must hold |
| Two of three nodes lost | The job ends, and its checkpoint is salvaged |
| A creating `open` ends the job | It no longer does |
| Local files are forbidden, and carried | Carried |
| A resume on another number of nodes † | Hosts may differ. Another `--local-nodes` on one machine is refused |
| The folder may be moved at any time | Once the job has stopped |
| A new time ends no job | That holds for outputs |
| A hang never replaces the good checkpoint | The overview now points to the conditions |
| Whether polling is progress † | It is for the warning, and not for `--hang-timeout` |
| Outsiders cannot read memory | The table is for the default transport |
| Exit statuses † | 124 is added, and 1 is wider |
| A host that is named twice | Two nodes only under `--node-index` |
| Checkpoints are in memory | Or on a disk |
| SIGINT ends everything | `mpiexec` ends, and names what the kernel holds |
| A resume after `module load` | Only if no old variable that counts has changed |
| Two stale links | One is mended, and the other is deleted |

## Contradictions in which the promise is right (8)

| Promise | The bug |
|---|---|
| The README has every loss and wrong answer | The bugs that it lacked, above |
| Others' writes are never destroyed | The rollback's cut, and dropped files |
| Stored runs open in every release | The old build |
| Every host can be replaced | `mpiexec --join` |
| A full disk never loses output | Linux before 5.2 |
| A failing job saves itself | No `--checkpoint-dir` |
| Nothing is left | Hidden files of a killed job |
| Memory is bounded | Growth with each death |

## Contradictions that had gone, or were none (8)

| Subject | Why |
|---|---|
| Which list of bugs is the full one | The README's |
| A closed input ends a rollback | The manual's table is right. The other is a summary in 0.3.0's changes |
| Every call of MPI 4.1 | The legal call works †, and the gaps are in Open MPI's Fortran only |
| Ranks may grow to 85% at any speed | That is below the last eighth |
| A flush also keeps its base | Every flush is now [written whole](../delta-flushes.md) |
| The `tcp` provider is unused, and measured | Tests turn it on |
| Issues with a test only hang or end a job | The sentence has gone |
| An older list of promises differs | It is the record of an older release's check |

## Contradictions in the page on MPI calls and the suspected bugs (3)

The corrections were proposed, and not made by this check.

| Subject | What holds |
|---|---|
| Windows do not use RDMA | Long puts and gets do |
| NFS is untried | It has run in emulated machines |
| Suspected bugs include known gaps | Those belong in the README |
