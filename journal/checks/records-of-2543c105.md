# Records of 2543c105, checked against the promises

A model that had written none of the code ran this check. The rows are those of a list of 354 promises that was drawn up from the manual at that commit.

**Broken: U1, U3, U8, C3, C4, C8, C21, C24, C28, C32, P2, P9, P14, P36,** and the known U7, U11 and X1. E1 is broken in one small case. No restore gave a wrong byte, and no message or sum was wrong.

## What ran

The optimised build, unchanged, on three busy cores. Jobs ran as an ordinary user, but for set 1 and a few single ones.
A power cut in sets 2 to 4 is `EXT4_IOC_SHUTDOWN` without a flush, on one loop file system for all hosts. So unsynced data was dropped, but one host's `fsync` also committed the others' names.

| Set | Jobs | Faults | Checked |
|---|---|---|---|
| 1. The earlier driver, with new seeds | 24: 7 `--protect`, 5 repair, 4 shrink, 4 restart, 4 ULFM | 142 kills of ranks, 100 of nodes, agents or `mpiexec`, 136 joins, 8 partitions, 4 bad ports, 4 freezes, 39 harmless faults | 60,000 transfers, 59,700 sums, 13,800 agreements, 818 restores, 64 rollbacks |
| 2. `recovery.h` on 2 to 24 hosts: copies, one and two parity groups, spill, shared and own disks, two-step restores, resumes at other sizes | 40, in 187 runs | 117 power cuts, 237 damaged or shortened parts, 68 losses of one or two nodes, 26 of three, 19 frozen halves, 88 joins, 19 empty or old disks, 24 shuffles of disks, 304 kills of ranks, 42 SIGTERMs | 4,509 versions. 3,901 restores by a rank: each byte, its descent from each confirmed version, and that it was not void |
| 3. `--protect` with spawns (nested, merged, windows), 3 to 8 hosts, some with `--replace-slow` | 19, in 75 runs | 32 power cuts, 24 stops, 17 losses of one or two nodes, 13 of three, 17 drains, 31 joins, 109 kills | 3,615 files against a run without faults; in 12 jobs the bits of sums too |
| 4. 16 kinds of change to files under `--protect` | 64 | A power cut after the checkpoint, in a rollback or in a resume, and again after the end | Names, modes, links and bytes |
| 5. One file of a saved run removed, emptied, cut or flipped | About 170 resumes | That | Status and files |
| 6. `recovery.h` in a guest, with a cgroup v2 limit for each node | 3 | A rank and a node killed in each | Each byte. No OOM kill. One, with no disk, failed its checkpoint clearly |
| 7. Single cases | About 30 | See the rows | Statuses and messages |

**Flags that were ruled out.** Four jobs of set 2 were flagged by a slip in the checker's list of `tocsin_restore_older` calls. One was traced by hand, and three passed the mended checker. Two resumes were rightly refused, since a frozen job still held the folder.
One job of set 3 took a drain by `--replace-slow` for an end. A fourth job of set 6 ran out of time. The checkers of sets 2 to 4 were not tested with damaged records; that of set 2 found two of the bugs.

## Verdicts

"Held" is for the faults above only. Names are folders beside this file, unless marked as known.

| Rows | Verdict |
|---|---|
| U1 | **Broken**: `lost-undo-folder-repeats-rows`, `status-calls-lost-version-safe-on-disk` |
| U2, U4 | Held |
| U3 | **Broken**: `missing-commit-record-discards-checkpoint`, `damaged-job-record-blocks-whole-checkpoint` |
| U5, U6, U9, U10 | Not exercised |
| U7 | **Broken**, as known (3.15): there is no `tocsin stop` |
| U8 | **Broken**: false causes and cures in `damaged-job-record-...` and `restore-after-restore-older-fails` |
| U11 | **Broken**, as known: the README lacks the reproducers of `bugs/` |
| R1–R3, R6 | Held (set 1) |
| R4, R5, R7–R10 | Not exercised |
| M1–M4, M6, M7, M12, M13 | Held |
| M5, M8–M11, M14–M20 | Not exercised |
| A7, A16 | Held in part: arguments of spawns, and sums after rollbacks |
| A1–A6, A8–A15, A17–A20 | Not exercised |
| N1–N3, N5, N7–N11, N15, N17, N18, N20 | Held (sets 1 and 2) |
| N6 | Held for messages and checkpoints. Files were not exercised |
| N4, N12–N14, N16, N19 | Not exercised |
| J1, J7, J8 | Held in part: all three ways to join, and faults in a join |
| J2, J3 | Held in part, once each: other arguments are refused, and ranks move to a joiner |
| J4–J6 | Not exercised |
| C1, C2, C6, C7, C11, C16, C19 | Held |
| C3, C4, C32 | **Broken** by `missing-commit-record-...`; C3 also by `damaged-job-record-...`. Held for power cuts, and for any two damaged parts or empty or old disks. Three missing parts gave an error, and the parts stayed |
| C5 | Held |
| C8 | **Broken**: `status-calls-lost-version-safe-on-disk` |
| C9, C14 | Held in part: no memory is reported, and a limit spills |
| C10 | Held: 10 crashes, and 5 under `--protect` |
| C21, C24 | **Broken**: `restore-after-restore-older-fails`. No void version was ever restored |
| C28 | **Broken**: `death-in-first-restore-voids-later-checkpoints` |
| C31 | Held: all six parts damaged, 6 of 6 |
| C23 | In doubt, with no script: if only some ranks name a folder, the job recovers for ever, and gets no `TOCSIN_ERR_USAGE` |
| C12, C13, C15, C17, C18, C20, C22, C25–C27, C29, C30, C33 | Not exercised |
| P1, P3, P4, P12, P13, P15, P20 | Held |
| P2, P14 | **Broken**: `spawned-worker-takes-slot-of-rank`. Held in set 3 |
| P5 | Held in part: memory and open files |
| P8, P16, P32, P35 | Held, once each |
| P9 | **Broken**: `lost-undo-folder-repeats-rows`. Held in sets 1, 3 and 4 |
| P36 | **Broken**: with no commit record, a run begins again and does not say so |
| P6, P7, P10, P11, P17–P19, P21–P31, P33, P34, P37 | Not exercised |
| F2, F3, F15 | Held (set 1) |
| F1, F4–F14, F16–F23 | Not exercised row by row, though set 4 touches several |
| X1 | **Broken**, as known (`hosts/notice-loses-checkpoint-of-recovery-job`): SIGTERM to all hosts in turn gave `TOCSIN_ERR_LOST`. The resume had the version |
| X2–X7 | Not exercised |
| Y1, Y3, Y5 | Held, once or twice each |
| Y4 | In doubt, seen once: a frozen half with node 0 thawed after the others had salvaged and left. It evicted them, lost the version, and the resume had an older one (23 for 27, and not confirmed on disk) |
| Y2, Y6–Y9 | Not exercised |
| E1 | **Broken** in the letter, with no script: under `--protect` without `--checkpoint-dir`, a program's own 85 stays 85 (`FailureAttribution::of_program`). Held otherwise |
| E2, E9 | Held (set 1) |
| E3 | Held on one machine |
| E4–E8, E10–E23 | Not exercised |
| H7 | Held: one drain, and no second move of the same ranks |
| H1–H6, H8–H12 | Not exercised |
| O6 | Held: no process name repeated |
| O1–O5, O7–O12, W1–W10, I1–I13, T1–T20, K1–K5, Q1–Q11, V1–V9, Z1–Z4, B1–B5, G1–G5, L1–L6, D1–D9, S1–S12 | Not exercised |

Of the known bugs' faults, these ran: notices, joins, empty disks, bad ports, thawed nodes, power cuts and memory limits. Those on NFS, Slurm, steps, upgrades and archivers did not.
