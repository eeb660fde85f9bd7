# In a batch job, `--local-nodes 2` put all ranks on the batch host

**Showed.** The rest of the allocation idled, and the status was 0. The reproducer is `local-nodes-ignores-slurm-allocation`.

**Found by.** The outside check of 3982b716, on the operator's tools (model-run).

**Cause.** Any `--local-nodes` meant that the job was to stay on this machine.

**Fix.** Only `--local-nodes 1` does, and any count under an `srun` of several tasks.

**Test.** `Layout.ASchedulersCountsAreSlots` and `Slurm.FlagsPrevailOverTheAllocation`, which had asserted the old meaning.

**Cost.** To keep several nodes on the batch host of a larger allocation, add `--hosts localhost`.
