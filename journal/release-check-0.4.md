# Release 0.4: real applications, stored runs and installing

A model that wrote none of the code made this check, from the manual. It found no wrong answer and no lost data, and [one small bug](#found).

Jobs ran as an ordinary user, from an installed copy, on four cores of one machine. Other work kept its 32 cores at a load of up to 330, so no time here is a measurement.
The commit is d3466a96, except where a row names 8394901c, which is a few commits earlier.

## Three applications

Debian 12's binaries ran unchanged, with 8 ranks on 12 hosts, which were loopback addresses started by `--node-index`. The host file named four racks of three, and four hosts were spares.
With `--protect` and `--checkpoint-dir`, each run met these faults in turn, at set points of its progress:

1. SIGKILL to rank 0, and later to ranks 3 and 6 together.
2. SIGKILL to every process of the first rack, which had rank 0.
3. `tocsin checkpoint --stop`, and the same command again on all 12 hosts.
4. SIGKILL to every process of the second rack, and later to rank 7.

The working folder was then compared with that of an unprotected run without faults, by names, modes and bytes. All this was done at both commits, with a checkpoint every 2 s at the earlier one and every second at the later.

| Application | Case | Files | Verdict | What differed |
|---|---|--:|---|---|
| LAMMPS 20220106 | 2,048 charged atoms with PPPM. Text dumps, a binary dump for each rank, two restart files in turn, and a file that is overwritten | 57 | Pass | The timings in `log.lammps` |
| GROMACS 2022.5 | A 3 nm box of water, with two ranks for PME, `-reprod`, and its own checkpoint every 3 s | 12 | Pass | What depends on the clock, as below |
| OpenFOAM 1912 | `interFoam` on the dam break, with binary fields, samples at each step, and `purgeWrite` | 613 | Pass | Nothing |

GROMACS's trajectories, energies and last coordinates were the same. `md.log` differed in its pid, its timings and the steps at which it wrote its own checkpoints. By `gmx dump`, `state.cpt` differed only in its date, and in the length and checksum of that log.
`state_prev.cpt` is from whichever step the timer chose, and one run without faults was too short to have it.

Every stop gave 85, and every surviving host ended with 0. Each rollback went to the newest confirmed checkpoint. Nothing was refused, and no `tocsin-kept-*`, undo folder or process was left.

At 8394901c, LAMMPS also ran with no `--checkpoint-dir`, so that only memory could serve. It lost two racks in turn, went on with six hosts, and passed.

## What earlier releases have stored

Each release's own build ran the same LAMMPS case under `--protect` on four nodes, and was stopped by SIGTERM after step 300 of 1,000.
It also ran a small chaotic program that uses `recovery.h`, to step 600 of 1,000. This build was then given the same commands, and the results were compared with its own uninterrupted ones.

| Stored by | Protected run | Checkpoint of `recovery.h` |
|---|---|---|
| 0.2.0 | Pass, handed over to the old installation | Pass |
| 0.3.0 | Pass, handed over to the folder's copy. The old installation had been moved away | Pass |
| e21f217d | The same | Pass |

Of the protected runs' 33 files, only `log.lammps` differed, and its thermodynamic rows were the same. Each checkpoint of `recovery.h` was read twice: by the old binary on four nodes, and by a new binary on three. Both began at step 600.

## Installing

The tutorial's steps were 2 to 4 and 6: a plain run, the doctor, a killed rank, a killed agent, the report, a stop, the refusal of an edited input, and a resume. A pass means that `atoms.dump` was the same after the kills and after the resume.

| From | Ran | Verdict |
|---|---|---|
| `cmake --install` | Those steps, with `run 3000` | Pass |
| The Debian package of 8394901c, unpacked by `dpkg-deb -x` | Those steps with 4,000 atoms and a checkpoint every second, and a program built by its `mpicc` | Pass |
| The portable archive of 8394901c | The same | Pass |
| A fresh clone of 8394901c | `scripts/demo`, as root | Pass |

The demo's build took its objects from a compiler cache, through a wrapper that added `-Werror` to match them. A build without that cache was too slow at this load, and was given up.

## Found

**A refused resume counts as a fault.** After the tutorial's step 6, a run that has had no fault takes checkpoints as if it had. With a cost of 375 ms it took one every 1.6 s; without the refused try, and a cost of 531 ms, every 13.9 s.
Its accounts also showed work done again, with no rollback. The answer is right, and only time is lost. It shows at both commits.

Two messages may mislead, and were not looked into:

- The accounts gave 5 to 13% to "watching files", "mostly in /dev" or in `/sys`, for programs that write only in their working folder.
- When the three hosts of a rack die together, standard error names only one as evicted. The event log has all three.

## Not checked

- Separate machines, a file server, ssh and Slurm, and so the tutorial's step 7. Its step 5 was left out too.
- A rack that falls silent. Here its processes were killed, and its kernel answered.
- Cases that fill a node's memory.
- `apt-get install` of the package, and the portable archive on an older system.
- `scripts/test`, and the demo's installing of missing packages.

One run failed and is not counted: somebody had made the machine's `/dev/null` read-only for ordinary users, and a rollback ended the job with "cannot open /dev/null: Permission denied". It passed once that was mended.
