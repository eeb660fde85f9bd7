# A drain ended a job whose heir ran out of descriptors

**Showed.** Hosts had 12 ranks each, and a hard limit of 256 descriptors. `tocsin drain` reported success. The heir ran out of them and left, and so did the next.

**Found by.** A tester of the operator's tools.

**Cause.** The checks before a departure asked for memory and files, but not for descriptors.

**Fix.** A node that would get more ranks than any has now objects if its limit is below what `tocsin doctor` asks for so many, with checkpoints (`agent/protect/checkpointer.cpp`).

**Test.** `test_a_node_leaves_only_if_its_heir_has_the_descriptors`, in `tests/jobs/protected_jobs/test_protect_departures.py`.

**Cost.** That figure is generous, so a drain may be refused that would have worked: it is 568 for 24 ranks, where one short job got by with 290.

**Left.** Spawned processes are not counted. A node that leaves without a checkpoint, after 30 s, asks nobody ([since mended](../moving-ranks.md)).

Reproducers: drain-ends-job-short-of-descriptors
