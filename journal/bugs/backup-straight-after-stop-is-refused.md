# A backup that was made straight after a stop was refused

**Showed.** `tocsin checkpoint --stop && cp -a ...` gave a copy that asked for `--adopt-files`.

**Found by.** The outside check of a61e0e5b, on the operator's tools (model-run).

**Cause.** The command returned when the job had agreed on its end. The nodes make their last marks, and remove their locks, only after that.

**Fix.** The command waits until every agent has closed its port, for 30 s at most.

**Test.** `test_a_stop_returns_only_once_every_node_has_done_with_the_folders` in `tests/jobs/protected_runs/test_protect_backups.py`.

**Cost.** The command takes as long as the slowest node's exit.

Reproducers: backup-straight-after-stop-is-refused
