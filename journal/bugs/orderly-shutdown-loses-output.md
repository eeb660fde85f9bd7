# An orderly shutdown of one host lost output, where a power cut did not

**Showed.** SIGTERM reached sshd along with the node. The run ended with 1, and a few lines were missing.

**Found by.** A model, testing as a user would.

**Cause.** The drain's checkpoint was confirmed though the lines before it had not reached the launcher, and the node took them along.

**Fix.** A node with notice holds such a checkpoint back and says so. The leavers then hand over the last one, and the lines are printed again. Under `--readmit` a stop for the notice of all hosts does the same.

**Cost.** The work since the last checkpoint, as after a crash, and only if output was on its way. Sending the lines through another node would save that work, but needs a second route for output.

**Test.** `test_a_notice_that_closes_the_login_loses_no_output`, in `tests/jobs/launching/test_protect_spot_pool.py`.
