# A check of a61e0e5b, and checks of the fixes after it

Each find has a page in [bugs](../bugs), or is among the [known issues](../../README.md#known-issues). [The manual's caveats](caveats.md) were checked too, and 17 of them were then reproduced.

| Part | Finds | Of those, made by a fix |
|---|--:|--:|
| The core | 4 | 0 |
| Clients and connectors: 38 jobs with 166 faults held, 6 of them on NFS | 1 | 0 |
| The operator's tools | 7 | 1 |
| Linux 6.1, and upgrades: 68 runs that 0.2.0 and 0.3.0 had stored opened whole | 3 | Not compared |
| Later fixes: hosts and the store | 8 | 6 |
| … MPI calls and processes | 4 | 3 |
| … files, and workers | 4 | 1 |
| … those that nobody had yet tried | 2 | 0 |

The host's kernel is far newer than most users'. It hid [a needless end](../bugs/kill-of-writing-rank-ends-users-job.md) that showed at once on Linux 6.1, where only 91 of the job tests have been run.

## The core

Those who checked had written none of the code, and the verdicts are model-labelled. Jobs ran unchanged, as an ordinary user, on three overloaded cores.
"Held" means that no record broke the row. A power cut here kills processes, and drops no unsynced data.

| Random jobs | Count | Faults |
|---|--:|---|
| Protected, repairing, shrinking, restarting and ULFM, on hosts in namespaces. 13 kept one copy, and 7 had images in the folder | 45 | 363 ranks killed; 292 losses or drains of nodes; 317 joins; 83 harmless faults; 16 storms of revokes; 28 resumes |
| Protected, with state that grows and shrinks, and other hosts and flags at each resume | 23 | 195 runs, with overlapping commands and kills; 49 faults in a start or resume; 28 rewinds |
| `recovery.h` on 1 to 22 nodes, resumed at other sizes | 46 | 668 nodes killed, three or more at once 105 times; 184 resumes |
| Hosts shut down in turn, or cut off from each other until they gave up | 32 | 124 shutdowns; 32 outages |
| Short protected jobs, struck at their start or end | 239 | 339 kills and signals |

Five of the 385 were flagged. Two are finds. In one the driver had removed an open file. Two were right refusals: of a version that had lost three shards, and of a resume without the newest disk.

| Rows | Verdict | How, or why not |
|---|---|---|
| U1, C4 | **Broken** | `restore-overwrites-peers-window-access`: a wrong answer with status 0. They held in the random jobs |
| D3, P14 | **Broken** | `compressed-checkpoint-needs-room-to-resume`. All other resumes held |
| P15, U4 | **Broken** | `drain-refused-though-folder-has-room`. Other drains succeeded, and redid no step where that was checked |
| H2, N1, N4 | **Broken** | `paused-rank-passes-for-a-hang`, only with `--hang-timeout`. N4's times were not checked |
| M2, M4, M6, M7, M12, M13, A16, N5, N18, R6, P1 | Held | Over 270,000 messages, 267,000 sums and 28,000 agreements matched the model |
| U2, U3, C1, C2, C5, C6, C7, C8, C11, P3, P4 | Held | Over 11,000 restores by ranks and 470 rollbacks had the model's bytes. None went behind a confirmed version, unless three nodes were lost or the user rewound |
| R1, R2, R3, R4, R7 | Held | Storms after joins and in pauses. One job revoked 6,000 groups, with under three notices for each group and node |
| N3, N6, N7, N8, N10, N17, N20, J8 | Held | Only struck nodes were evicted. Fenced ones exited with 75, and the job went on |
| C13, M8, H1, H3, H4, P13, P30 | Held | Directed jobs, stops, rewinds and outages |
| M1, M5, M10, M11, A3, A4 | Held in part | No call hung or gave wrong data. Windows, files, neighbour and persistent collectives and partitions went through 638 recoveries. Dead lock holders' bytes and threads were not checked |
| M3, N2, N9, N11, N15 | Held in part | TCP only, with no check of times. Delay and reordering could not be made, since the kernel has no netem |
| R8, R10 | Held in part | 6,000 revokes grew a rank by 4 KiB and an agent by 28 KiB after the first 1,500. Derived groups followed their ancestors. Growth with each death is a known issue |
| C3, C17, C21, C28 | Held in part | Resumes with old disks, or one empty. No restore jumped to an abandoned version. Damaged files and removed folders were not tried |
| T1, T3, T4, C14, C16 | Held in part | Each tier gave right answers through losses, joins and resumes, and one copy through five losses of two nodes. Use of memory and disk was not measured |
| P5, P9, P10, P12, P18, P20, P28, F1, F2, F3, F15, E1, E2, E9, E10 | Held in part | Memory, and appended, overwritten, renamed and removed files, matched the model. No line was missing, and nothing was left. Only shared files of plain ranks were tried |
| C10, C23, P8, P16, P32, E3, J1, O6 | Held in part | One or a few cases of each. Joins were only by `--join` |
| C15, C20, J3, J5, J6, N13, N14, P19, P24, P29, P33, O1 to O4, O10 | No verdict | Such jobs ran, but the checker does not judge these rows |
| P23 | Not tried | It is broken by a known issue |
| U5, U10, R5, R9 | Not tried | They need many machines, hours or an idle machine. The largest job had 22 nodes. One busy rank of 2.3 GiB came through the loss of two nodes |
| C9, C22, C25 to C27, P21, P22, P31, T2, T5 to T7, F10, F11, F16, N12 | Not tried | No time for full, stalled or remote disks, bad pairs or real memory limits |
| U6 to U9, U11, C18, C19, G1 to G5 | Not tried | Upgrades and documents were outside this part. C19's flushes of changed blocks are now only read, by the code's own account |
| M9, M14 to M17, A1, A2, A5 to A15, A17, N16, L1 to L6 | Not tried | MPI's interfaces and libfabric were outside this part |
| C12, C24, P2, P6, P7, P11, P17, P25 to P27, P34, N19, W1 to W7, F4 to F9, F12 to F14, F17, I1 to I9 | Not tried | No time for rebuilt programs, restores in two steps, other MPI objects under protection, wrappers, local files, outsiders' writes or inputs |
| J2, J4, J7, H5 to H7, E4 to E8, E11 to E19, D1, D2, D4 to D8, O5, O7 to O9, S1 to S9 | Not tried | Launching, the tools and security were outside this part |
