# Reviews

What readers and users who had not written the code found, and what was left as it is. The bugs in the code are listed with their
tests in [bugs-found.md](bugs-found.md). [Changes to tests](changed-tests.md) are reviewed separately.

## The runtime

`base`, `protocol`, `board`, `store`, `agent`, `recovery` and `cli` (now `launch` and `tools`) were read again at 2870040, for wrong
answers first, and then for what a thousand nodes or thirty hours would do. No way was found to a wrong answer, a split job or a lost
checkpoint. Most of [the bugs](bugs-found.md#by-reviewing-the-runtime) lay where no fault test had gone: a resource that runs out,
and a program that does something legal but odd.

### Replicas that cannot be made

Dropping the failed version would bound the memory and let the run go on. But a report that counts its
replicas may already be on its way to the root, which could then commit a version that has gone. That needs
another watermark, and was not built. Failing at the first bad replica would end a run for one flipped bit. So the
program gets an error after three in a row.

### Two things that were slow

Every node tried to unlink every file of an old checkpoint. On a shared file system at 512 nodes and 4,096
ranks that would be six million calls for each flush. Now a node stops as soon as it finds another ahead of
it. To remove 1,536 files, 64 nodes made 97,054 calls before and 1,674 after:

    strace -f -c -e trace=unlinkat mpiexec -n 256 --local-nodes 64 checkpoints steps=30 wait=2 folder=shared

A restore copied its blocks with `std::ranges::copy`, which GCC 12 does a byte at a time. The guess was a
gain of several times. For 256 MB it went from 237 ms to 192, as medians of five on a busy machine:

    mpiexec -n 2 --events log checkpoints steps=20 blocks=2 words=32000000 wait=1 die=step:0:15

### Known limits of the runtime

- A spawned process that has disconnected still waits in `MPI_Finalize` for the whole job. After 100 spawns
  in turn, 101 processes were alive. A farm of thousands will run out of descriptors.
- The limit on crashes without a new checkpoint goes by the program's number for it. One that always uses
  the same number is stopped at a rank's tenth crash, however far it has come.
- Each dial walks all of the agent's destinations. That is quadratic in an all-to-all, and was not measured.

### Fuzzing again

The status server, the fabric's hellos and event logs got targets of their own. All 16 then ran for a
minute each (`scripts/fuzz --seconds 60`), from 16,293 inputs for `checkpoint_server` to 2,387,967 for
`checkpoint_frames`, and found nothing more. Nor did a second minute, after the reclaiming of context ids and the detector had
changed. `LeaveProxy` has no target.

## The MPI library

`transport`, `messaging`, `mpi`, `fortran` and `include` were read against MPI 3.1 and ULFM, and each suspicion was tested. They had
already passed MPICH's tests and the history checker. The review found [some bugs](bugs-found.md#by-reviewing-the-mpi-library), but no
wrong data for a correct program, and no hang on a dead peer.

### Three quadratic searches

Seconds for 50,000 messages (`mpiexec --bind-to none -n 4 build/bench/backlogs`).
These are single runs on a machine with twice as much work as cores, so only their magnitudes count.

| | Before | After | Open MPI 5 | MPICH 4.0.2 | The fix |
|---|--:|--:|--:|--:|---|
| Receiving in turn while one sender is far ahead | 12.2 | 0.03 | 0.12 | 62.9 | Unexpected messages are listed by source too |
| One `MPI_Waitall` for them all | 1.2 | 0.12 | 0.09 | 0.07 | It looks for a failure only after a failure or a revoke |
| Sends whose requests were freed | 50.5 | 0.09 | 4.7 | 0.13 | Progress looks only at the oldest |

The old `MPI_Waitall` searched in each idle round, so its time depended on luck: another run took 10.3.

### What other people's programs found

Reading could not have found these, since by the standard most are the program's fault. Fenix, a
recovery library written on Open MPI, did not compile: it gets `size_t` from `mpi.h`. Then 3 of its 11
tests failed or hung, because it ignores a status by passing null. We returned `MPI_ERR_ARG`, its handler
let that pass, and it went on with answers that had never come. MPICH's tests could not show this, for
only in Open MPI is `MPI_STATUS_IGNORE` null.

So we put some eighty doubtful calls to Open MPI, MPICH and Tocsin, and now allow several that one of
them allows and that can have only one meaning ([the list](../docs/compatibility.md)). Two of MPICH's
tests of error detection fail for it. We still refuse what would hide a real mistake, such as an
uncommitted type, a rank outside a group, or a buffered send with no buffer.

### Suspected, and found sound

A signal every 100 µs without `SA_RESTART`; memory over tens of thousands of communicators and a million
collectives; and, for single-copy messages, a random mixture of cancels, matched probes,
truncation and delays, with one thread and with three.

### Known limits of the library

- A short send cannot be cancelled once it has left ([flow-control](flow-control.md)).
- Posted receives are one list for each match class, so a message is compared with all that were posted before
  its own. `MPI_Testall` and `MPI_Waitany` look at every request in each call.
- A plain scatter or gather whose counts disagree can still give wrong data with no error.

## Protection

`agent/protect`, `mpi/protect`, `snapshot/image`, `protocol/recovery`, the safe point, and `snapshot/files` but for its `tracing` and `recording` were read
at ba5807b. Each finding in the two tables was reproduced with a small job.

| Mended | Its test |
|---|---|
| An inherited descriptor was known by its inode alone. So a file that the program had opened, and that was also its standard input, came back with one offset for both, and the program **read wrong bytes** | `Descriptors.AnInheritedFile…` |
| For the same reason, `/dev/null` opened for writing came back as the read-only standard input, and every write to it failed | `Descriptors.TheNullDevice…` |
| `rm -f log; exec >log; ./model; echo done` **lost `done`, and exited with 0**: the undo takes away the file that the second run of the script has open. That write now ends the job. Refusing it always was wrong, since a shell also writes after its program has been killed, and that must be rolled back | `test_protect_wrappers.py` |
| After such a rollback, the rank's `log` no longer counted as inherited. So after the next, the script had an offset of its own, and **wrote `done` over the first line** | The same |
| A rollback made the job forget a `tocsin checkpoint` that was under way, which then waited for a whole interval | None. By hand: stop a rank, ask, kill the rank |

| Left, and now documented | Why it was left |
|---|---|
| `mkdir d && ./model` ends the job at its first rollback | Files are undone after the wrappers have run. They would have to go back to the start for them, and then forwards |
| In `./model --version; ./model`, the first run is given the image, and the second fails | A process is restored as it loads, before it can be known to call `MPI_Init` |
| Two `tocsin drain` at once, of three nodes, stop the job, and without a folder lose it | They look like a scheduler's signals. Telling them apart needs a rule for draining every node |
| A socket never ends a job that calls MPI every 8 s. `ObstacleHistory` wants a call between every two tries | The job is right, and says that it takes no checkpoint |
| A process that writes beside a rank was said to end the job at `--outage-timeout`. Nothing does that | The same |
| A checkpoint shortened 5 of 67 reads of 16 MiB from `/dev/urandom`. Only `write` is finished by the handler | Any signal may do so |

Suspected, by reading only:

- `Journal::forget_before` renames the old versions away before it writes `oldest.VERSION`, and syncs neither. After a crash in between, a job that falls
  back to an older checkpoint on disk would not notice that its records are gone.
- An undo that continues an interrupted one does not look for other people's changes, so it would undo any that were made between the two.
- A host that is not ready for a checkpoint, as when a rank never reaches the end of `MPI_Init`, polls in `Checkpointer::begin` and registers no wait.
- Only tests read `Plan::lost`. The undo takes its lost hosts from `FileRollback::on_eviction`.

## First use

Tocsin was tried from the README alone, with deliberate mistakes, in roots made by `debootstrap --variant=minbase bookworm`.

| What happened | Fix |
|---|---|
| `mpicc.mpich` could not find `mpi.h`: `mpich` only recommends `libmpich-dev`. | Added to `scripts/test-packages.txt`. |
| The demo hid what it was installing, and then built for minutes in silence. | It names the packages, and shows progress on a terminal. |
| The README's loop gave `step` no type. With `int`, gcc 12 only warns, and 8 bytes are written into 4. | The README declares it. |
| That loop dropped the last error. A missing `tocsin_start`, or a checkpoint from fewer ranks, gave a wrong answer, status 0 and no message. | It prints `tocsin_error_text()`. |
| A second run resumed at the last step, so there was nothing to kill. A survived kill prints nothing. | The README says to remove the folder, and names `--events`. |
| Going on with `MPI_COMM_WORLD` after a repair looked like a hang. It was 203 repairs in 3 s. | A warning at the twentieth recovery in a row without a death. Not an error, as a program may revoke at will. |
| On 2 cores a test looked for the `restart` event before the log, which waits 20 ms, had it. | The test looks once the job has ended. |

### Pitfalls that remain

- Forgetting `tocsin_protect` gives a wrong answer after a crash, and no message. The README now says
  that only protected memory is restored. (Later, a checkpoint or a restore of no blocks at all became an error.)
- A program that survives a kill and then omits `MPI_Finalize` fails, rightly. But the message blames
  the kill, which was the first death, and not the omission.
- A copied build folder compiles and runs programs as it is. To install or package from it, run
  `scripts/build` first: CMake's own files still name the old place.

The messages for a missing `MPI_Init`, a missing or unexecutable program, a misspelt flag and a
checkpoint folder that cannot be made all named the cause.

### What was run

- `scripts/demo` as root with none of the dependencies, and then as an ordinary user with no `sudo`
  under `taskset` on 2 cores. Both gave the README's checksum.
- In a second root with only the listed packages: the test files that call on outside programs, the
  format check, clang-tidy on one file, one Spin model, and the configuration of the three sanitized
  builds. The machine was too busy for a whole `scripts/test`, so the binaries came from outside, and
  every system header that they include was looked for in the root.
- 13 test files as the ordinary user on 2 cores: 164 passed, 40 were skipped because they need root, and
  one failed, as the table says.

### A second new user, and the first whole runs

Other work kept the machine at a load of 40 to 110, so these times are on the slow side.

| Run | Commit | Took | Result |
|---|---|---|---|
| `scripts/demo` in a bare root, 10 cores | 3df55fe | 3 min 38 s, with installing; 15 core-minutes | The README's checksum |
| `scripts/demo` as an ordinary user, 8 compilers | 3df55fe | 3 min 7 s | The same |
| `scripts/test` in that root, nearly nothing cached | 3df55fe | 34 min 43 s; 207 core-minutes | 2,708 passed, 7 failed, 19 skipped; `threads` and `tidy` failed too |
| `.ci/run` on 2 cores | 3df55fe | Stopped after 31 min | `threads` failed; of the job tests so far, one raced and one met `nohup` |
| `.ci/run` on 2 cores, most objects cached | d9e4177 | 29 min 41 s; 54 core-minutes | 2,179 passed, 1 failed, 6 skipped |
| Demo, package, `apt-get install` and a repaired job, in another bare root | ce7e5e3 | 4 min | Worked |

So **no whole run here was clean**. Each failure was explained and fixed, and what had failed was then run
by itself. None was in the runtime, and no package was missing.

| Failure | Cause | Fix |
|---|---|---|
| The TSan build | A false `-Wstringop-overread` in a `small_vector` | e92e93f |
| `tidy` | A needless copy | da5e340, already made |
| `after_matching_a_wildcard` | The receiver had [read](single-copy.md) the whole message before its sender died | 580f8e7 |
| Three tests of SIGHUP, in both builds | The suite ran under `nohup`, which `mpiexec` honours | 487fe73 |
| A checkpoint server out of descriptors, sanitized | UBSan needs a pipe to check a vtable, and without one calls the object invalid | d9e4177, ce7e5e3 |
| `recovery_misuse`, 15 times in 300 on 2 cores | Its own revoke overtook a rank that was still in the call before | 872c9a5; then 0 in 300 |

207 core-minutes do not fit into 90 minutes on 2 cores. Under 4 cores `scripts/test` therefore runs clang-tidy on only the
30 files that changed last, and runs every fourth job test sanitized (b5d77ba). That is a weaker check, and it says
so. With nothing cached, 2 cores should now take a little over an hour: that is a sum, not a measurement.

A ring in C, around the README's loop, and one in Fortran each ran on 2 and on 4 local nodes: with no faults, and losing
rank 0 or 5, the agent of node 0 or 1, or all of either node. All 28 runs gave the undisturbed answer, and so did
28 more from the installed package. `status`, `report` and `doctor` needed no explaining. These did:

| What happened | Fix |
|---|---|
| When a repair failed, the README's loop printed why and exited with 0. | It returns the error. |
| No page linked to the Fortran example. | The README and the page on recovery do. |
| A crash advised revoke and shrink, the hardest way. | It names `tocsin/recovery.h` and `--max-restarts` too. |
| `mpiexec ring.c` advised `chmod +x`. `-ppn`, `--spare-nodes`, `tocsin ./ring` and `mpicc` with no compiler suggested no fix. | Each suggests one. |
| Making the package needed two tools that only the tests installed, and `dpkg -i` lacked `libgfortran5`. | The demo installs them, and the page says `apt-get install`. |
| Resuming the README's loop on fewer ranks gives a wrong answer in silence. | Restoring some of the blocks is allowed, so the library cannot tell. The loop now puts the size in the id, and the restore fails. |
