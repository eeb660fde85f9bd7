# Fortran's scratch units made a checkpoint's pause grow with the square of the ranks

**Showed.** 128 ranks with four scratch units each got no checkpoint.

**Cause.** A file without a name is saved as a copy, which is right only if no other process has it open. To prove that, each rank read the link of every descriptor of every process, for each file.

**Fix.** The tracer reads those links once for each checkpoint, and answers all ranks (`tracer/families/open_file_index.hpp`). A rank searches by itself only if the tracer has found another holder.
With 48 ranks on 4 cores the pause is now 0.34 s at first and 0.19 s after a rollback, against 0.44 and 0.47 with named files in the same run.

**Rejected.** A write lease proves that no other open file description exists, but not that no other process shares this one.

**Test.** `test_a_ranks_share_of_a_checkpoint_does_not_grow_with_the_job` in tests/jobs/protected_processes/test_protect_costs.py.

Reproducers: scratch-units-slow-checkpoints
