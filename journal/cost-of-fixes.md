# What the fixes cost

Each page in [bugs/](bugs) gives its own cost. This is their sum on the hot paths: b32fbab against cf10b5e, in turns, three runs each, on an idle machine
of 32 cores. The figures are the median of the runs' medians, with their range. No single fix was timed alone.

| | Before | After |
|---|--:|--:|
| Latency of 8 B within a node, µs | 0.16 (0.16 to 0.17) | 0.37 (0.17 to 0.37) |
| … between nodes | 7.6 (7.3 to 8.0) | 7.9 (5.5 to 8.0) |
| Allreduce of 8 B, 16 ranks on 4 nodes, µs | 28 (27 to 31) | 30 (26 to 37) |
| From a crash to the last survivor, 128 ranks on 16 nodes, ms | 1.2 (1.2 to 1.5) | 1.3 (1.2 to 1.5) |
| … to an allreduce among the survivors | 3.2 (3.0 to 4.6) | 3.4 (3.1 to 3.8) |
| A checkpoint's pause, 8 ranks of 16 MiB on 4 nodes, ms | 20 (19 to 22) | **25** (24 to 25) |
| A rollback of that job, ms | 42 (41 to 47) | **61** (59 to 70) |
| Under `--protect`: an append, µs | 178 (157 to 188) | **198** (191 to 212) |
| … reopening and appending | 283 (282 to 306) | **331** (321 to 365) |
| … creating and renaming | 886 (842 to 959) | **1,151** (1,148 to 1,359) |
| A whole short job, 16 ranks on 4 nodes, ms | 20 (20 to 22) | **23** (23 to 23) |
| … under `--protect` | 38 (37 to 41) | **45** (43 to 46) |

The pause includes the new agreement that every host has parked. The ranks were not bound, and latency within a node took one of two values in each run.
That looks like the distance between two cores, but it was not shown to be.

The programs are `fault_free`, `faults crash`, `protect.py --mib 16 --kills 6`, `watching.py` and `stencil 1 1`, in [bench/](../bench).

## Later fixes

b32fbab against 9b518b82, in the same way. Each whole job is the mean of ten. Again no single fix was timed alone.

| | Before | After |
|---|--:|--:|
| Latency of 8 B within a node, µs | 0.35 (0.16 to 0.36) | 0.38 (0.17 to 0.38) |
| … between nodes | 7.4 (5.4 to 7.5) | 7.2 (5.4 to 7.9) |
| Allreduce of 8 B, 16 ranks on 4 nodes, µs | 28 (27 to 30) | 27 (24 to 29) |
| … of 8 KiB under `--protect`, 64 ranks on one node | 112 (103 to 120) | 103 (103 to 115) |
| The flood model with a checkpoint in each of 200 steps, 16 ranks on 4 nodes, ms | 566 (549 to 568) | **579** (571 to 622) |
| A whole short job, 16 ranks on 4 nodes, ms | 21 (20 to 21) | **25** (25 to 26) |
| … under `--protect` | 38 (37 to 38) | **100** (98 to 103) |

Latency within a node took both of its values on both commits this time, bound to cores, so the doubling above was not the fixes' doing. Which fix
added 55 ms to a protected job's start or end was not found out.

## Still later

b32fbab against 08c11fd2, in the same way.

| | Before | After |
|---|--:|--:|
| Latency of 8 B within a node, µs | 0.38 (0.37 to 0.40) | 0.39 (0.37 to 0.47) |
| … between nodes | 7.8 (7.7 to 9.0) | 7.7 (6.5 to 7.7) |
| Allreduce of 8 B, 16 ranks on 4 nodes, µs | 33 (31 to 34) | 31 (30 to 34) |
| From a crash to the last survivor, 128 ranks on 16 nodes, ms | 1.5 (1.5 to 1.6) | 1.4 (1.3 to 1.4) |
| … to an allreduce among the survivors | 3.6 (3.4 to 4.2) | 3.6 (3.5 to 3.6) |
| A checkpoint's pause, 8 ranks of 16 MiB on 4 nodes, ms | 24 (23 to 24) | **27** (26 to 27) |
| A rollback of that job, ms | 46 (44 to 52) | **84** (83 to 87) |
| Under `--protect`: an append, µs | 183 (174 to 211) | **233** (222 to 251) |
| … reopening and appending | 296 (289 to 352) | **376** (372 to 439) |
| … creating and renaming | 902 (842 to 955) | **1,438** (1,383 to 1,568) |
| A whole short job, 16 ranks on 4 nodes, ms | 22 (21 to 26) | **31** (30 to 32) |
| … under `--protect` | 40 (39 to 44) | **109** (108 to 111) |

## Before the release

b32fbab against 22be57d0, in the same way.

| | Before | After |
|---|--:|--:|
| Latency of 8 B within a node, µs | 0.17 (0.16 to 0.38) | 0.21 (0.16 to 0.41) |
| Allreduce of 8 B, 16 ranks on 4 nodes, µs | 32 (26 to 33) | **38** (38 to 39) |
| A collective write of 64 MiB in pieces of 4 KiB, 4 ranks on 2 nodes, ms | 108 (99 to 112) | 100 (100 to 116) |
| A checkpoint's pause, 8 ranks of 16 MiB on 4 nodes, ms | 26 (26 to 28) | **34** (33 to 34) |
| A rollback of that job, ms | 54 (52 to 59) | **102** (102 to 107) |
| Under `--protect`: an append, µs | 190 (188 to 198) | **236** (225 to 243) |
| … reopening and appending | 330 (327 to 338) | **359** (350 to 391) |
| … creating and renaming | 944 (926 to 1,063) | **1,418** (1,374 to 1,436) |
| A whole short job, 16 ranks on 4 nodes, ms | 27 (26 to 35) | **38** (33 to 39) |
| … under `--protect` | 47 (46 to 55) | **120** (113 to 120) |

The allreduce was not slower in the earlier series, and no fix since then is on its path. Why it was here is not known.

## At the release

b32fbab against 5f2b0037, in the same way. Latency and the allreduce were not measured again.

| | Before | After |
|---|--:|--:|
| A checkpoint's pause, 8 ranks of 16 MiB on 4 nodes, ms | 23 (21 to 24) | **29** (29 to 31) |
| A rollback of that job, ms | 46 (43 to 52) | **94** (94 to 95) |
| Under `--protect`: an append, µs | 188 (176 to 204) | **225** (216 to 229) |
| … reopening and appending | 305 (303 to 307) | **381** (356 to 390) |
| … creating and renaming | 951 (880 to 977) | **1,409** (1,388 to 1,444) |
| A whole short job, 16 ranks on 4 nodes, ms | 23 (22 to 25) | **29** (28 to 31) |
| … under `--protect` | 41 (40 to 48) | **106** (102 to 107) |

## The fixes of 0.3.1

3982b716 against 9004c3ad, in the same way, by `bench/fault_free.c`, `bench/protect.py --mib 16` and `bench/file_calls.c`.

| | Before | After |
|---|--:|--:|
| Latency of 8 B within a node, µs | 0.37 (0.15 to 0.37) | 0.37 (0.36 to 0.40) |
| Allreduce of 8 B, 8 ranks on one node, µs | 1.03 (0.99 to 1.07) | 1.05 (0.88 to 1.10) |
| … 16 ranks on 4 nodes | 22 (20 to 23) | 23 (19 to 24) |
| A checkpoint's pause, 8 ranks of 16 MiB on 4 nodes, ms | 14 (14 to 14) | 14 (14 to 16) |
| A rollback of that job, ms | 37 (36 to 37) | 38 (37 to 44) |
| Under `--protect`: appending a line, µs | 8.2 (8.0 to 8.2) | **8.6** (8.3 to 9.5) |
| … reopening and appending | 171 (166 to 195) | 171 (152 to 179) |
| … creating and renaming | 2,109 (1,039 to 2,178) | 1,073 (1,053 to 2,365) |

The last row has two modes in both builds, so it shows nothing. Flushes, which are whole again, were not timed.

With the later fixes, at 71471e60. Here four ranks make the calls on files at once, 2,000 times each.

| µs | 3982b716 | 71471e60 |
|---|--:|--:|
| Latency of 8 B within a node | 0.38 (0.16 to 0.45) | 0.43 (0.33 to 0.43) |
| Allreduce of 8 B, 16 ranks on 4 nodes | 22 (15 to 24) | 23 (22 to 25) |
| Under `--protect`: a write that is not to a file | 226 (170 to 231) | 243 (219 to 310) |
| … appending a line | 20 (17 to 20) | 18 (15 to 18) |
| … reopening and appending | 295 (210 to 296) | **1,040** (894 to 1,051) |
| … creating and renaming | 2,805 (2,031 to 2,876) | 3,043 (2,631 to 3,136) |
| … a write of 100 B into an older file, by one `dd` | 307 (260 to 324) | **495** (473 to 534) |
| Without it: creating and renaming | 376 (358 to 432) | **465** (432 to 558) |

The write into an older file is guarded against another thread's seek, and an unprotected process reports each name that it writes. Reopening costs more because an `open` now ends the grant of a closed descriptor, whose number it may get while another thread is about to write through it. So each round stops three times, where it stopped once.
With that taken out in a trial, one rank took 197 µs, against 433 with it and 182 on 0.3.0: one run each, on a loaded machine. With four ranks, five runs each showed nothing: 641 to 983 against 823 to 914. It stays, since it [keeps a write from missing its record](bugs/rollback-misses-write-after-other-threads-seek.md). A program with one thread could do without it.
Checkpoints and rollbacks were not timed again.

The fixes after a61e0e5b have not been timed in this way. In one run on a loaded machine, 30,000 appends to a file that is mapped for writing took 2.75 s, against 0.19 s before, since each now stops for the tracer.

At 3c66ce13, with nearly all of them, and now also by `bench/checkpoints.py`. The large jobs have 32 ranks of 64 MiB on 8 nodes.

| | 3982b716 | 3c66ce13 |
|---|--:|--:|
| Latency of 8 B within a node, µs | 0.15 (0.15 to 0.37) | 0.37 (0.16 to 0.37) |
| Allreduce of 8 B, 16 ranks on 4 nodes, µs | 19 (18 to 20) | 17 (15 to 22) |
| A checkpoint's pause, 8 ranks of 16 MiB on 4 nodes, ms | 15 (13 to 15) | **17** (16 to 17) |
| A rollback of that job, ms | 38 (36 to 38) | 38 (37 to 38) |
| The pause of a large job, ms | 56 (56 to 58) | 58 (57 to 59) |
| Its rollback, ms | 123 (119 to 124) | 121 (114 to 122) |
| With `recovery.h`: the pause, in copies | 1.05 (1.02 to 1.05) | 0.96 (0.94 to 0.96) |
| … until confirmed, in sends | 2.6 (2.5 to 2.7) | 2.5 (2.4 to 2.5) |
| `tocsin checkpoint --stop` of a large job, after three others in 6 s, s | 1.3 (1.3 to 1.4) | **3.0** (3.0 to 3.3) |
| … and its folder then, GiB | 5.5 | **8.3** |
| Under `--protect`: a write that is not to a file, µs | 169 (151 to 171) | **215** (211 to 215) |
| … appending a line | 14 (13 to 15) | 14 (12 to 15) |
| … reopening and appending | 218 (216 to 238) | **809** (808 to 814) |
| … creating and renaming | 2,669 (2,088 to 2,730) | 2,870 (2,814 to 2,978) |
| Without it: creating and renaming | 166 (157 to 169) | **197** (188 to 237) |

Latency has its two modes in both builds. The folder is larger by one older checkpoint. Why the stop takes longer was not measured.

Goodput at 32ee6487, by `bench/goodput.py quiet --seconds 20` and `kills --seconds 50`. Each of the latter had two faults, and all files were right.

| Percent, for each run | 3982b716 | 32ee6487 |
|---|--:|--:|
| No faults | 88.3, 97.2, 97.6 | 113.3, 92.3, 96.4 |
| A kill every 30 s | 68.4, 71.3, 71.8 | 73.0, 71.8, 72.0 |

In the first pair the hypervisor held processors back. Runs this short are noisy, and show no change. Without faults, a checkpoint of 32 ranks of 128 MiB paused the job for 0.10 s in both builds.
Not timed: the larger survey of staged files, and the added calls to an NFS server for each burst of writes.
