# Lines from before a checkpoint went with a lost node

**Showed.** While the reader of a protected job's output paused, checkpoints were still confirmed. After the loss of a node,
hundreds of lines and half of one never appeared, and the status was 0.

**Found by.** The review of b32fbab.

**Cause.** A restored program does not print its earlier lines again, and they were still in its pipe or in the agent's buffer.

**Fix.** Each checkpoint sends a flush after the output, through every process of ours that it passes (`agent/output/flush.hpp`).
A host publishes its images only once the flush is answered. Half of a line cannot be passed on without letting other ranks' lines
into it, so it is saved in the rank's image and put back at a restore.

**Test.** `test_no_checkpoint_is_confirmed_while_earlier_lines_wait_on_the_node` and
`test_half_of_a_line_is_kept_in_the_checkpoint` in tests/jobs/launching/test_lost_output.py.

**Cost.** A reader that stands still holds up the confirmation of checkpoints, which is reported after 10 s; the ranks do not
pause for it. With `--checkpoint-dir`, output that goes to a file is synced at each checkpoint. An unfinished line of over 1,020
bytes is passed on at a checkpoint, so another rank's line may break it.

Reproducers: output-lines-lost-in-rollback, output-lost-with-node
