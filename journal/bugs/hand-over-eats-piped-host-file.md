# A hand-over emptied a piped host file

**Showed.** After an upgrade, a run with `--hostfile <(command)` was refused, since the list named no host.

**Found by.** The outside check of bc7f3ddb, on the operator's tools (model-run).

**Cause.** The new `mpiexec` read the pipe to its end, and then gave the old one the same command line.

**Fix.** Before it hands over, it writes back what it has read from each pipe. A named FIFO is not refilled.

**Test.** `test_a_piped_host_file_is_passed_on` in `tests/jobs/protected_runs/test_protect_upgrades.py`.

Reproducers: hand-over-eats-piped-host-file
