# A check of bc7f3ddb, and checks of the fixes after it

Each find has a page in [bugs](../bugs). [The last check](../../docs/data/verification/version-0.3.1.md) came after all of them.

| Part | Finds | Of those, called a regression |
|---|--:|--:|
| The core | 4 | 0 |
| Clients and connectors: 17 jobs of real applications held through 121 faults | 3 | 2 |
| The operator's tools: 121 of 122 chains of upgrades with `recovery.h` held, and the other met a known issue | 9 | 0 |
| Later fixes: processes and MPI calls | 7 | 5 |
| … files and hosts | 6 | 4 |
| … the store | 6 | 1 |
| … the repairs of those | 4 | 3 |

Nobody attacked ed834e20, bf2a0acd, 490ef6d3 or the claim on NFS, and several other fixes were only read.

## The core

Those who checked had written none of the code, and the verdicts are model-labelled. Every verdict is for bc7f3ddb, unchanged, run as an ordinary user on four overloaded cores.
"Held" means that no record broke the row. A power cut kills processes and drops no unsynced data, except in the guest of run G.

| Run | What | Jobs | Faults |
|---|---|--:|---|
| A | Protected, repairing, shrinking, restarting and ULFM jobs on hosts in namespaces, in all four tiers. Seeds 8110000 to 8164999 | 119 | 2,646, of which 1,228 in the 56 protected jobs. 1,103 ranks killed, 123 power cuts, 1,032 joins, 53 storms. Disks: 123 full, 42 stalled, 37 read-only, 16 folders removed. 29 spells of delay and reordering |
| B | Protected: threads in MPI, outstanding requests, locked windows, shared file pointers, timers, a forked child | 8 | 159 processes and 32 nodes killed; 16 stops |
| C | `recovery.h`: blocks that change size, restored in two steps | 7 | 148 ranks and 49 nodes killed; 14 stops |
| D | Directed jobs of three or four ranks | About 20 | One or a few cases for each row |
| E | 128 ranks on 64 nodes, ended after 300 s | 1 | 530 groups revoked, about a quarter by all ranks at once |
| F | Guests with a real `memory.max` and NFS: ranks that leap to 80% with images in the folder, and one copy with spares | 2 | A killed rank and a power loss in each |
| G | A guest whose power is cut, with outputs and checkpoints on its ext4 | 1 | 6 cuts. It made little progress between them |

Eight jobs of A were flagged. Seven are three of the finds below. The eighth was a right refusal of a drain, which the driver now knows by the room that is needed.
A last run (seeds from 8170000) added 7 jobs and 178 faults, which all held.
A checked 448,643 messages, 446,804 sums, 34,282 agreements, 20,331 restores by ranks and 932 rollbacks.

| Rows | Verdict | How, or why not |
|---|---|---|
| J8, T3, N15 | **Broken** | `host-that-rejoins-ends-one-copy-job`. Apart from the finds, they held in A and F |
| C9, C27, U4 | **Broken** | `briefly-full-spill-disk-ends-protected-job`. A full or stalled checkpoint folder evicted nobody and kept the last version (A) |
| T5 | **Broken** | `superseded-images-fill-folder-for-good`. Briefly full and stalled folders of images held (A) |
| T4, N13 | **Broken** | `damaged-image-blames-hosts-in-rollback`. The damaged image was never run. N13 was not otherwise judged |
| U1, M2, M4, M6, M7, M12, M13, A16, N5, N18, R6, P1 | Held | A, B. Now with post and start, locks, neighbourhood and persistent collectives, and interleaved datatypes, in most of A. P1's "finishes" fails by the finds above. Only four jobs were ULFM's |
| U2, U3, C1, C2, C3, C4, C6, C7, C8, C11, C16, P3, P14 | Held | A, C. None went behind a confirmed version. Resumes had 36 empty and 4 old disks, and 90 with damaged, cut or removed parts |
| C23, C24 | Held | C: 807 restores in two steps. D: four misuses and a folder in use. A second series and unlike folders were not tried |
| R1, R2, R3, R7 | Held | A, E |
| R4, R8, R10 | Held in part | E: under 5 notices for each group and node, and derived groups followed. Growth was not measured, and growth with each death is a known issue. The job did not reach thousands of revokes |
| N1, N2, N3, M3 | Held | A, on TCP: pauses, cuts, 10% loss, resets, corruption, and up to 100 ms of delay each way with reordering. A port that the job fills was not tried |
| N6, N7, N8, N10, N17, N20, O6 | Held | A. Only struck nodes were evicted, and fenced ones exited with 75. Of O6 only the names were checked |
| N4, N11 | Held in part | A, at most: cut off 4.9 s, frozen 9.5 s with a limit of 8, bad port 19 s. A killed node took 0.5 s at the median but once 7.5 s, on overloaded cores; that was not examined |
| M1, M5, M10, M11, A3 | Held in part | A, B: no call hung or gave wrong data. What a dead lock holder half wrote, and `File_revoke`, were not tried |
| C17, C21, C25, C28, N12, P31 | Held in part | A, D: flushes went round stalled and read-only disks, removed folders confirmed nothing false, and a stop that could not save failed. No stall reached `--outage-timeout`. A minority's refusal and bad pairs were not tried |
| P2, P5, P7, W5, F17, P27 | Held in part | B: no wrong value, `EINTR` or short sleep. Spawns, standard input, NUMA and other binary interfaces were not tried |
| P9, P10, P12, P13, P15, P18, P20, F1, F2, F3, F15, E1, E2, E9 | Held in part | A, B, D: files and lines matched the model, and nothing was left. Only shared files. That no step is redone was not checked. Known issues break P9 |
| P21, T1, T2, C14, F16 | Held in part | F: no kill for memory, and right files on NFS 3 and 4.2. The one-copy job was so tight that it took no checkpoint after its first rollback, and said so |
| F5, F6, F11, P25 | Held in part | G: each resume found its files right. One byte was kept and named, as documented for a loss of power |
| C12, P11, P16, P19, P29, P32, P33, P34, T7, F4, F12, F14, I1, I2, W1, G4, S3 | Held in part | D, and P29 in A: one or a few cases of each. Known issues break P11 |
| J1 | Held in part | A: only by `--join` |
| C15, C20, J3, J5, J6, N9, N14, P24, P28, P30, T6, O1, O2, O3, O4, O10, E3, E10 | No verdict | Such jobs ran, but the checker does not judge these rows. N9, P28, P30, E3 and E10 held at a61e0e5b, wholly or in part |
| C5, C10, C13, M8, A4, H1, H3, H4, P4, P8 | Not run again | They held at a61e0e5b, wholly or in part. The time went to rows that had no verdict |
| D3, H2 | Not run again | They were broken at a61e0e5b, and have since had fixes with tests |
| P23, U11 | Not tried | Known issues break P23. U11 is about documents, and the new finds were not yet in them |
| U5, U10, R5, R9 | Not tried | They need many machines, hours or an idle machine |
| C22, C26, F10, P22 | Not tried | No time for the loss of most disks, real quotas, or a full disk under the program's own files |
| C19 | Not tried | By the code's own account, flushes of changed blocks are now only read |
| U6, U7, U8, U9, C18, G1, G2, G3, G5 | Not tried | Upgrades and documents were another part of the check |
| M9, M14, M15, M16, M17, A1, A2, A5, A6, A7, A8, A9, A10, A11, A12, A13, A14, A15, A17, N16, L1, L2, L3, L4, L5, L6 | Not tried | MPI's interfaces and libfabric were outside this part |
| P6, P17, P26, N19, W2, W3, W4, W6, W7, F7, F8, F9, F13, I3, I4, I5, I6, I7, I8, I9 | Not tried | No time for what cannot be saved, pools of workers, hosts' own files, backups or inputs |
| J2, J4, J7, H5, H6, H7, E4, E5, E6, E7, E8, E11, E12, E13, E14, E15, E16, E17, E18, E19, D1, D2, D4, D5, D6, D7, D8, O5, O7, O8, O9, S1, S2, S4, S5, S6, S7, S8, S9 | Not tried | Launching, the tools and security were outside this part |
