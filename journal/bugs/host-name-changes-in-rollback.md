# A file that was named after the host was split in two

**Showed.** A rank appended to `part.HOST`. After its node was lost it went on in a file with the new host's name, and its result lacked the first half, with
status 0. A tester of client programs found it.

**Cause.** Pids and `MPI_Get_processor_name` were kept through a restore, but not the result of `uname`.

**Fix.** The rank's image holds the name. The tracer puts it into each result of `uname` in the restored family, commands that are started later included.

**Test.** `test_the_host_keeps_its_name`, in `tests/jobs/protected_processes/test_protect_ids.py`.

**Cost.** `uname` stops for the tracer. A script that connects to `$(hostname)` reaches the old host. The format of images has changed.

**Then.** A second tester found that a worker which was spawned later had the new name. It now takes that of the restored ranks on its logical node. Test:
`test_a_later_worker_has_its_nodes_old_name`.

A third found the real name in `/proc/sys/kernel/hostname`. The tracer now has that opened as a copy with the old one. Test: `test_it_does_in_proc_too`.

Reproducers: host-name-changes-in-rollback, spawned-worker-gets-new-host-name, proc-has-new-host-name
