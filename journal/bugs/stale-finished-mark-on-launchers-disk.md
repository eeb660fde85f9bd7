# An old mark on the launcher's disk called an unfinished job finished

**Showed.** With a checkpoint folder on each host, a case had finished once, and was run anew on other hosts and saved half way. Launched again from a host of the first run, it exited with 0.

**Found by** a tester of the operator's tools.

**Cause.** The launcher believed its own folder, and asked no host.

**Fix.** It logs in to the hosts first. One whose folder has no mark, and has been used by a run that the launcher's has not, refuses. A host that the finished job had only lost knows of no such run.

**Test.** `test_an_old_disk_of_the_launchers_does_not_speak_for_the_hosts` in `tests/jobs/launching/test_launcher_links.py`.

**Cost.** To say "already finished" takes a round of logins, and `--stall-timeout` if a host is silent. The launcher's first message has a new field.

**Left.** A host that cannot be reached has no say. With `--node-index`, the host with the old mark alone exits with 0. [A later fix](stale-finished-mark.md) closes both, wherever the hosts share the working folder.

Reproducers: stale-finished-mark-on-launchers-disk
