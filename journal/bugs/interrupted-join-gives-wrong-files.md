# After a join that was cut short, rollbacks gave wrong files

**Showed.** A counter in a shared file was too high with status 0, or the job ended with a false "somebody else has changed".

**Found by.** The outside check of 3982b716, on hosts and their own disks (model-run).

**Cause.** A newcomer took the home journal for shared only if every seat had a mark there. A seat whose agent never began has none. The newcomer then made a second journal on the same file system, and two journals' records have no order.

**Fix.** Only the first hosts count, they decide once, and the `Welcome` tells a newcomer.

**Test.** `test_a_newcomer_uses_the_jobs_journal_though_an_earlier_one_never_began`, in `tests/jobs/protected_runs/test_protect_returning_hosts.py`.

**Cost.** One more field in the `Welcome`.

Reproducers: interrupted-join-gives-wrong-files
