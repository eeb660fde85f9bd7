# A check of e21f217d, and checks of the fixes after it

Those who checked had written none of the code, and the verdicts are model-labelled. Jobs ran as an ordinary user, on one overloaded machine and in emulated guests.
Each find has a page in [bugs](../bugs), or is among the [known issues](../../README.md#known-issues).

| Part | Finds | Of those, made by a fix |
|---|--:|--:|
| The core | 8 | 0 |
| Clients and connectors | 9 | 3 |
| The operator's tools, and the leads | 23 | 1 |
| Later fixes: hosts, the folder and MPI calls | 9 | 7 |
| … launching, and what a resume compares | 9 | 9 |
| … files, a process's state and backups | 4 | 2 |
| … the store | 6 | 5 |
| … families of processes | 3 | 3 |
| … hosts, once more | 5 | 3 |

Five changes were undone, wholly or in part, for what these checks found: [the fall back to an older checkpoint](../fallback-checkpoints.md), [the hiding of staged files](../own-views.md),
[the span of a Fortran pointer](../bugs/mpich-f08-pointer-to-component-sends-other-fields.md), some leniency towards new inputs, and the search for edits in a file that several nodes write.
Nobody has attacked the fenced calls on a file server, writes beside another thread's seek, Unix listeners, or the repairs of these finds other than those on hosts.

## The core

Of 64 jobs under random faults, 62 kept every promise that was checked. One met a known hang of a drain, and one was refused a drain for lack of room.
[Generated file jobs](../generated-file-jobs.md) gave the finds.

- Faults: 847 ranks, 270 nodes, 54 pairs of nodes, 89 agents, 42 mpiexecs and 55 joiners killed; 53 SIGTERMs; 47 drains; 38 cut off and 18 frozen until evicted; 3 bad ports; 33 power cuts; 17 stops; 7 resumes with an empty disk; 675 joins, 160 with an empty disk; 22 pauses, 23 cuts, 23 resets, 23 corruptions, 18 losses, 7 delays. In 40 jobs every first host was replaced.
- Records: 179,891 messages, 178,690 sums, 44,107 agreements, 902 shrinks, 3,738 restores, 21,318 confirmations, 617 rollbacks, 7,263 checks of whole state, 111 files.

Not reached: full disks, quotas, memory limits, and the promised times.

## Applications under `--protect`

Each had 4 ranks, on 4 local nodes or on hosts in namespaces with their own `$TMPDIR` and `/dev/shm`. Files were compared with an unprotected run's.
Each met a kill, a node's loss, a 2.5 s pause, a stop and resume, and a kill of the whole job. All but CP2K also met a cut. All but CP2K, QE and OpenFOAM met a drain.

| Program | Runs | Files that differed |
|---|--:|---|
| GROMACS 2022.5 | 3 | The log, and the two `.cpt` files, which have its checksum and a date |
| Quantum ESPRESSO (Debian 12), MD | 3 | Dates and timings in two XML files. In one run, a copy that the tester had made hid the comparison |
| OpenFOAM 1912, damBreak | 4 | None of 909 in one run. Three had post-processing during a stop, and only their status was checked. **One was refused its resume** (`post-processing-in-case-folder-refuses-resume`) |
| LAMMPS 20220106, with MPI-IO, gzip pipes and `shell` | 2 | Timings in the log |
| CP2K (Debian 12), MD | 1 | Dates, timings and memory figures |
| R with Rmpi and `mclapply` | 4 | None |
| Python 3.11 with pools, SQLite and zip files | 4 | None in three. **One ended at a host's loss** (`mv-from-local-scratch-makes-host-loss-fatal`). Later runs copied instead of moving |
| joblib 1.2.0 | 3 | Its cache's `metadata.json`, which has timings. Two runs left the cache out of the comparison |
| h5py 3.7.0 over parallel HDF5 | 2 | None |

One more run each of joblib and h5py overran the driver's 90 s. With the same seeds and more time, they were right after 99 and 115 s. That h5py case takes 7 s unprotected, under less load.
Rollbacks of `spawn` pools and joblib often warn of kept bytes of `/dev/shm/sem.*`, which is a documented exception.

| Also | Result |
|---|---|
| HDF5 1.10.8 and MPI-IO (shared, ordered, atomic, renames) on NFS 3 and 4.2, three guests | The same bytes as on a local disk: 60 steps unprotected, and 14 protected with two kills. A protected run of 60 on NFS 3 was stopped for time at step 54, still advancing |
| One write, read and broadcast of over 2 GiB, unprotected | Right |
| A session with `recovery.h`, in five orders, with a kill | Right |
| 139 tests of mpi4py on libfabric's `tcp`: partitions, sessions, persistent collectives, ports | Pass |
| 664 tests of mpi4py under `--protect`, through 16 kills, 4 losses of nodes and 7 resumes | Pass, or skip themselves |

## mpi4py's suite

4.1.2 (conda-forge, for MPICH) ran to its end on 3 nodes: 2,124 tests, with `testIAgree` apart. 3.1.4 (Debian, for Open MPI) ran 1,402 on 2 nodes, with 18 errors.

| Failure | Verdict |
|---|---|
| 4.1.2: `testGetName`, `testGetSetName` (4) | **Tocsin's**: `name-of-null-handle-ends-job` |
| 4.1.2: `testSplitTypeHWUnguided` (2) | **Tocsin's**, and new: `unguided-split-does-not-name-its-resource` |
| 4.1.2: `test_util_dtlib` | Documented limit: `MPIX_C_FLOAT16` |
| 4.1.2: `testIAgree` hangs or fails | The test's. The binary imports no agreement call, and its stand-in is out of order with a barrier, which MPI forbids. MPICH 5.0.2 does pass it |
| Both: `testNoArgs*` (8 each) | Documented limit: only the job's own program is spawned |
| 3.1.4: `test_win` (10) | The test's: a shared window across nodes |

## MPICH's suite, v5.0.3

One line of the lists for each program, on several nodes where the ranks allow: 1,087 pass and 61 do not. Passing takes status 0 and "No Errors".
27 were not built under `--enable-strictmpi`, and 6 need over 3 GB. `cxx`, `impls` and the lists of algorithms were left out.
Ten passed only with 100 s in place of 20 or 12. Fortran's I/O tests share a file name, and passed once run one at a time.

| Tests | Count | Verdict |
|---|--:|---|
| `commname`, `winname`, `cmsplit_type` | 3 | **Tocsin's**: the two finds above |
| `recvnull`, `nonblocking_pready` | 2 | **Tocsin's**, known: an empty message with a null type |
| `infocreateenv`, `infocrenvf*` | 4 | **Tocsin's**: `MPI_Info_create_env`. No reproducer of our own |
| `errors/session/sessioninit` | 1 | Likewise: an invalid `thread_level` is accepted |
| `adderr` | 1 | Likewise: it does not end in 100 s |
| `exitst1`, `exitst2`, `init/timeout`, `errfatal`, `ft/abort` | 5 | Meant to fail |
| `ft`: `die`, `*sendalive`, `barrier`, `gather`, `reduce`, `nbccoll` | 8 | They print "No Errors", and their list expects a failing status |
| `ft`: `agree`, `bcast`, `revoke_shrink`; `errors/faults`; `comm_*_nullarg` | 11 | The tests', as docs/compatibility.md says |
| `keyvalmis` | 1 | The test's: it leaves the window's handler fatal |
| `spawn/join` | 1 | It resolves the processor name, which is `vm-1` under `--local-nodes`. It passes on one node |
| `mt_*_msgrate` | 2 | Thresholds of speed |
| `*scancel`, `subarray/test14` and `15`, `too_many_*`, `noalias*`, `rerr`, `truncmsg2`, `fileerrret`, `win_shared_noncontig_put` | 16 | Documented limits |
| `subcomm_abort*`, `intercomm_abort`, `unmatched`, `win_sync_lock_fence`, `connect_timeout_no_accept` | 6 | MPICH's own behaviour: a partial abort, two checks of wrong programs, and the key `timeout` |

## The operator's tools

Runs of 0.2.0 and 0.3.0 resumed, by hand and by their own batch scripts, but for two finds. These held too:

| Lead or untested part | Tried |
|---|---|
| A failed read of standard input | A folder as input: status 1 locally, protected, and over ssh |
| A removed file of mode 0200 | It is restored |
| `waitpid` by an old pid after `exec` | It worked, in a forked child |
| The installed package | `cmake --install`, stripped: Fortran, doctor, stop, resume and kill. Not the .deb |
| Slurm | Time limit, a lowered limit, arrays, a heterogeneous job, preemption with and without grace, requeue, suspend, ten early `scancel`s |
| PBS, LSF, Grid Engine | Only their variables, over ssh. PBS held. The others did not |
| Binding | `core`, `share`, `none`, and a change at a resume |
| `--replace-slow` | One replacement, with right files |
| `rewind` after joins; a newcomer's old logs | 13 random runs of stop, drain, join, rewind and kills on five hosts, with a shared DIR or one each |
| Joins with images in the folder | 6 more such runs |
| Images on a full disk | A local ext4: a kill, a crash and a resume while it was full. Not a server |
| Sparse files | 15 random runs with holes, `fallocate` modes, mappings, kills, backups and rewinds. All contents were right. Each left a kept folder, which the manual allows for mappings |

## SECURITY.md

Two ordinary users tried each sentence, on one machine and on three hosts with real sshd.

| Sentence | Verdict | How |
|---|---|---|
| Without the key nobody can give a command or read the status | Held | `tocsin checkpoint --stop` with another key was refused. The other user's `tocsin status` saw no job. Joining, revoking and accusing were not tried |
| Nor crash a node | Held | 5,000 random datagrams and 300 random TCP openings. The job ended with 0 |
| At most 128 idle connections | Held | 128 of 600 that had sent a byte. All of 600 that sent nothing stayed open to the caller; the listener uses `TCP_DEFER_ACCEPT`, so they wait in the kernel |
| Another user cannot read the key, the board, a channel or a rank's memory | Held | `mem`, `environ`, `maps` and descriptors 0 to 1,099 of the launcher, ssh, agents, tracers and ranks with a shared window; and of a keeper. The discovery socket sent nothing |
| Nor the spooled input | Held | It has no name, and mode 600 |
| Nor share a node's port | Held | TCP and UDP, with `SO_REUSEADDR` and `SO_REUSEPORT`, on the address and the wildcard |
| Can read the event log "if the umask allows" | True, with two surprises | Over ssh that is each host's login umask, not the launcher's. A plain file that the other user has planted as `--events` is written to whatever the umask, which "What you must do" covers |
| A key file with any access for others is refused | Held | Modes 640, 604, 610 and 602 |
| Only `mpiexec` and agents hold the key. It is in no environment, rank or checkpoint | Held | Searched for its bytes in each process's writable memory and environment, and in every file of the job |
| Boards and checkpoints in memory have no name | Held | They are memfds |
| Checkpoints have mode 600, in folders of 700 | Held | Nothing in DIR or the undo folders was open to others |
| One is read only if it is the user's, and nobody else can write to it. It cannot be planted | Held | A swapped DIR, a version of another owner, and another user's folder for `recovery.h` were refused. A running job kept to its renamed DIR. A part with `g+w` inside closed folders is read, harmlessly |
| `--events`, `--output-dir` and a rollback follow no other user's link | Held | A link as the log, as `node-0.out`, above the folder, and in place of a folder that was to be rolled back |
| The undo folder goes into DIR if its name is taken | Held | Taken by a folder, a link and a file; then freed before a resume and a kill |
| Whoever renames it cannot forge a record or turn the job elsewhere | Held | The substitute stayed empty, and the rollback was right |
| A rank cannot gain privileges | Held | `NoNewPrivs: 1` |
| The kept copy is run only if it is yours and closed | Read only | `is_trusted` checks every entry. An *installation* passes though its group can write to it, and its libraries are not checked; SECURITY.md says nothing of that |
| Replays, tags, ICMP and resets, libfabric, a key's holder sending a program, the channel's hand-over, a second user on NFS | Not tried | |

Not promised, but seen: `tocsin report -o link/r.html` overwrote the owner's file through the other user's link to a folder.
