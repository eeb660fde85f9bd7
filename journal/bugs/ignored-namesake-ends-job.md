# A file that each host has its own of ended a job at a node's death

**Showed.** Any such file that was open for reading did, even one that was named with `--protect-ignore`.

**Found by.** A tester of the fix for [moved-rank-reads-namesake](moved-rank-reads-namesake.md), which caused it.

**Cause.** Every local file was compared with its namesake.

**Fix.** Those that are ignored are not, nor those in the system's folders, such as `/etc` and `/var/lib`. The message names the
flag.

**Test.** `test_a_namesake_that_is_ignored_will_do` in `tests/jobs/protected_runs/test_protect_resuming.py`.

**Cost.** Protected processes have a variable more. An input in one of those folders is not compared.

Reproducers: ignored-namesake-ends-job
