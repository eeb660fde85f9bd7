# What was typed since the checkpoint was lost in a rollback

**Showed.** Rank 0 summed the numbers from a terminal. After a rollback the sum lacked three of them, and the status was 0.

**Found by.** The review of b32fbab.

**Cause.** The rank read the terminal itself, so nothing kept the lines.

**Fix.** With `--protect` or `--max-restarts`, the agent reads the terminal, and keeps it as it does a pipe. It reads only while `mpiexec` is in the foreground.

**Test.** `test_what_was_typed_is_read_again` in tests/jobs/launching/test_lost_input.py.

**Cost.** In such a job rank 0's input is a pipe, as it is over ssh, and lines that are typed ahead for the shell go to the job.

Reproducers: terminal-input-lost
