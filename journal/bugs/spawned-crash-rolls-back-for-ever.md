# One bug in a program was retried for ever

**Showed.** A spawned process that always crashed under `--protect`, and a rank that always crashed before the first `tocsin_restore`, were retried
without end. When SIGKILL struck a different rank each time, it took 200 rollbacks for every rank.

**Found by.** The review of b32fbab.

**Cause.** Deaths were counted for each rank, on its own node, and only once the program had looked for a checkpoint.

**Fix.** Spawned processes share one count. Every node counts the whole job's recoveries too, and ends it after 200 and a minute with no checkpoint.
Where checkpoints tell nothing, the dead process's count of collectives does: 50 crashes at about the same count end the job.
`agent/job/crash_loop_detector.hpp` has the table.

**Test.** `tests/jobs/faults/test_crash_loops.py`, and `CrashLoopDetector` in `tests/agent/job/crashing_nodes_test.cpp`.

**Cost.** Availability: kills from outside that prevent every checkpoint end a job sooner. A program that keeps its own checkpoints, and whose one
rank crashes 50 times after as many collectives, is ended even if it was getting on. A program that itself spawns a crashing child again and again is
left to it.

Reproducers: spawned-crash-rolls-back-for-ever, rank-replaced-without-limit, ranks-always-killed-roll-back-endlessly
