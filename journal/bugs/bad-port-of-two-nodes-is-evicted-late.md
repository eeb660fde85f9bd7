# A host with two nodes and a bad port was evicted late

**Showed.** It took 55 s or more, where 30 s is promised.

**Found by.** The outside check of 3982b716, on hosts (model-run).

**Cause.** One good path clears a port, and the host's two nodes reached each other without theirs.

**Fix.** A node does not report a sound path to another on its machine, unless the job has only one machine.

**Test.** `test_the_path_between_two_nodes_of_a_host_does_not_clear_its_port`, in `tests/jobs/network/test_protect_bad_ports.py`.

**Cost.** None.

Reproducers: bad-port-of-two-nodes-is-evicted-late
