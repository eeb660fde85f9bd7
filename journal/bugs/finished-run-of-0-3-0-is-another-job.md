# A finished run of 0.3.0 was taken for another job's

**Showed.** With a variable such as `SSH_FIELD`, the same in both jobs, `--if-finished skip` gave 1.

**Found by.** The outside check of a61e0e5b, on upgrades (model-run).

**Cause.** Release 0.3.0 listed no variable whose name begins with `SSH_`. Most of those [count now](named-variable-is-not-sent-over-ssh.md), so it seemed to be new.

**Fix.** They are not compared with a list of that release.

**Test.** `test_a_finished_run_is_not_held_to_what_its_release_did_not_record` in `tests/jobs/protected_runs/test_protect_upgrades.py`. It also has an inherited input, which was accepted before too.

**Cost.** None.

Reproducers: finished-run-of-0-3-0-is-another-job
