# Other people's programs and test suites

These ran unmodified, by hand, on the releases before 0.4, over several local nodes wherever the number of ranks divides among them. [applications](applications.md) says what they taught us.

## Applications

Each was built with our wrappers first in `PATH`. The one binary then ran with 8 ranks on Tocsin and on
Debian's MPICH 4.0.2.

| Program | Case | Against MPICH |
|---|---|---|
| ROMS (655d0626) | Upwelling, 1,440 steps, on four nodes | The same restart and history data, bit for bit. It also [survives crashes](../docs/protect.md) |
| LULESH 2.0 (3e01c40) | `-s 15 -i 300`, on one node and on eight | The same final energy and symmetry errors |
| LAMMPS (4 Jul 2026) | Melt, likewise | The same thermodynamic output over the example's 250 steps. Over 2,500 steps the two diverge: the system is chaotic, and MPI leaves the order of a sum open |
| OSU 5.3 | All 24 collectives, on four nodes | They run to the end; this version checks no data |

Our time as a share of MPICH's, with the same binaries and 8 ranks on a machine with 30 idle cores, as the median of three
runs in turn ([the figures](../docs/data/one-machine/applications.txt)). The runs are short, of one or two seconds.

| | ROMS | LULESH | LAMMPS | Nine OSU collectives, up to 128 KiB |
|---|--:|--:|--:|--:|
| One node | 0.77 | 0.92 | 0.96 | 0.32 to 0.76 |
| Eight nodes, TCP | 0.77 | 0.96 | 0.56 | 0.36 to 1.13 |

On a machine with four times more work than cores, the three models took up to six times as long as on MPICH,
whose ranks spin, each in a scheduling group of its own ([the journal](applications.md)).

## Libraries, by their own tests

| Library | Result |
|---|---|
| Fenix (f98f83b), on one node | All 11 tests pass. Ten of them ran 100 times each; the other sleeps |
| KaMPIng (5c8e84fc), 4 ranks on 2 nodes | We built 29 of its test programs, and they pass |
| mpi4py 4.1.2, conda-forge's binary for MPICH, 2 ranks on 2 nodes | Of 2,127 tests, 75 skip themselves, and these 16 fail |

| mpi4py's test | Why it fails |
|---|---|
| `test_spawn`: `testNoArgs` (8) | They spawn a script, and we start only the job's own program |
| `test_util_dtlib` (7) | They use `MPIX_C_FLOAT16` |
| `test_ulfm`: `testIAgree` (1) | This binary uses `MPI_Iallreduce` in place of `MPIX_Comm_iagree`. One rank starts it before a barrier and the other after, which MPI forbids |

## Debian's binaries

Tocsin exports every MPI symbol that [40 packages of Debian 12](first-use.md#symbols) import, among them ABINIT, CP2K, GROMACS, NWChem, OpenFOAM, PETSc,
Quantum ESPRESSO and Trilinos. That was read from their symbol tables. Most of them have not been run.

Those built for Open MPI run [through a second interface](../docs/mpi-support.md#binaries-that-were-built-for-open-mpi), and few have been tried. `lammps` and mpi4py run.

The rest were linked against MPICH. `tests/jobs/binaries/test_debian_binaries.py` runs a subset of them.

| Package | Result |
|---|---|
| `scalapack-mpi-test` 2.2.1, 4 ranks on 2 nodes | 74 ScaLAPACK testers (13,544 cases counted), 12 of PBLAS (1,664 cases) and 2 of BLACS: no failure |
| `netpipe-mpich2` 3.7.2 | Its integrity check passes: plain, preposted and synchronous. With `-z` it hangs, as it does on MPICH |

## MPICH's test suite

These C folders are from MPICH 5.1.0b1 (63a898ed69). Each program ran with the first rank count and arguments in its folder's list, on two nodes if that count is even.
The generated lists, and tests that need much memory, were left out.

| Folder | Tests | Pass |
|---|--:|--:|
| `attr`, `coll`, `comm`, `errhan`, `group`, `part`, `session`, `topo` | 227 | 227 |
| `datatype` | 73 | 71 |
| `info`, `init` | 20 | 18 |
| `io` | 31 | 30 |
| `pt2pt` | 61 | 59 |
| `rma` | 120 | 119 |
| `spawn` | 29 | 28 |

| Test | Why it fails |
|---|---|
| `datatype/struct_no_real_types` | It expects an extent of -10 for the type map {(`MPI_LB`, 10)}. By MPI-1's formula both bounds are 10 |
| `datatype/type_size_undefined` | It asks for the size of `MPI_REAL2`, which is a null handle here |
| `info/infocreateenv` | It wants the same keys before `MPI_Init` as after. We give none before |
| `init/timeout` | It hangs on purpose, for MPICH's `MPIEXEC_TIMEOUT` to end it |
| `io/async` | It needs ROMIO's name `MPIO_Request` to compile |
| `pt2pt/scancel`, `pscancel` | They expect every unmatched send to be cancellable. A short or buffered one has left already, so we say that it was not cancelled |
| `rma/win_shared_noncontig_put` | It wants a null base for an empty region |
| `spawn/join` | Its own `gethostbyname` failed on the test machine |

The other folders last ran from MPICH 3.4.3, on an earlier Tocsin. There `threads` passed, and so did `ft` and the Fortran folders, but for the tests below. In `errors`, 42 of 75 passed.

| Tests | Why they fail |
|---|---|
| `ft/bcast`, `agree`, `revoke_shrink`; `errors/faults` | They expect a reduction to give a sum although a member is dead, which ULFM makes fail |
| Most others in `errors` | They expect communicators to run out, or an error for usage that we tolerate or do not check |
| `f08/subarray/test14`, `test15`, `profile/profile1f90` | They need `MPI_SUBARRAYS_SUPPORTED`, which is false here |
| Five in `f90` | They conflict with the explicit interfaces that MPI 3 requires |
| Four in `f08` | They never call `MPI_Finalize`, so the job's status is 1 |

## ICLDisco/ulfm-testing

Commit d25ce45, with 8 ranks on 4 nodes.

| Folder | Result |
|---|---|
| `api` | All 13 C programs pass, `buddycr` and its respawns among them, and so do 11 of the 12 cases of `run_tests.sh`. The other wants `--with-ft no` to turn fault tolerance off. `revshrinkkillrecover` never ends: we stopped it after 30 s, when it had replaced each of 33 ranks that killed themselves |
| `stress` | 5 of 6 pass. `isend-err` needs a forward declaration to compile. `connect_accept` is left out, as a test of ports; do not run it, because it spawns itself endlessly |
| `benchmarks` | All 9 run to the end. `benchdetect_recvany` must be given a victim (`-m 2`), and `daemon_benchdetect_barrier` assumes one rank on each node. `benchrevoke` makes 14,014 revokes and about a million collectives, so give it minutes on a busy machine |
| `tutorial` | The 15 numbered programs do what they should, which for `00.noft` is to be aborted. Both Jacobi solvers finish, once linked with `-lm`. The answers in `bagoftasks` do not. In C the master indexes an array with -999, and either crashes or leaves its workers waiting; in Fortran the victim calls `MPI_Abort`, which ends the whole job |

## Real models under `--protect`

Each ran unmodified, as an ordinary user, on 8 local nodes, once with a spare and once without, through 96 random kills of ranks and 4 of nodes.
Every file equalled that of a run without faults, but for time stamps and timings, and no rollback went behind the newest confirmed checkpoint. [All the runs](../docs/data/models/kills.csv).

| Model | Case | Files |
|---|---|--:|
| ROMS | Upwelling, with netCDF-4 output | 6 |
| SCHISM | A tidal channel, with four I/O ranks | 73 |
| ADCIRC | Shinnecock Inlet, with a writer rank and hot starts | 41 |
| LAMMPS | A Lennard-Jones melt, with dumps and restart files | 7 |

These cases are small, and run for a minute or so. ADCIRC was not killed at each of its hot-start writes. LAMMPS also ran [on 66 machines](machines-0.3.md#lammps).

## Models under `--max-restarts`

Having a restart option is not enough. This is what two ocean models did under `--max-restarts`:

| Model | What happened |
|---|---|
| SCHISM, with no wrapper | It began again at step 1, and overwrote its output |
| SCHISM, killed while an I/O rank was behind | Exit status 0, and an output file that was incomplete |
| ADCIRC, from an intact hot-start file | Exit status 0. The peak surge was too low at 2,562 of 3,070 points, by up to 0.19 m of 0.72 |
| ADCIRC, killed at each of the 23 writes of its hot-start file | 10 runs exited 0 with the sea level wrong by 0.09 to 0.58 m, 10 lost an output record, and 1 blew up |
