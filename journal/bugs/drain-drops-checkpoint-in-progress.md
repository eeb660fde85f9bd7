# A drain threw away a checkpoint that was getting on

**Showed.** A checkpoint needed 45 s to be confirmed. The ranks stood still for 30 s, the node left, the job went back to the checkpoint before, and `tocsin drain` exited with 0.

**Cause.** The 30 s began with the node's turn, whatever happened in them. Three other waits had the same fault: SIGTERM's 40 s could end a try that had already parked every rank; a reservation
after a rollback gave up on a rebuild after 8 s, which ends the job; and a job stopped five minutes before its time limit even if its flushes took longer.

**Fix.** The root of the store counts the changes in the bytes that remain to be moved, and every node sees that count (`store/pace.hpp`). The waits run from its last change. A step that shows nothing until it ends,
such as writing the images or an `fsync`, gets `--outage-timeout`. The margin before a time limit is three times the measured time to disk.

**Rejected.** Waiting for as long as no obstacle is reported: a disk that hangs reports none, and may be the reason for the drain.

**Cost.** A drain of a node whose disk hangs in the midst of a checkpoint takes `--outage-timeout` instead of 30 s. One more message goes down the tree each second during a long save.

**Test.** `test_a_drain_waits_for_a_checkpoint_that_is_slow_but_gets_on`, and `TimeLimit.*`.
