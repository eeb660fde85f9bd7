# A firewall's answer was taken for proof of a death

**Showed.** A firewall rejected a node's datagrams for 2 s. If an agent was killed meanwhile, its leave notice was never delivered. If the job ended meanwhile, the other node
exited without passing on the result. Either way the node had no majority, and exited with 75.

**Found by.** The review of b32fbab.

**Cause.** "Port unreachable" was taken to mean that the node's agent had gone.

**Fix.** A leave proxy ignores it. At the job's end it counts only once the node's kernel has closed the sentinel connection.

**Test.** `test_rejected_datagrams.py`.

**Cost.** An `mpiexec` whose agent is killed when no other node is left takes 2 s more than the pause tolerance to exit.

**Then.** Nodes that shared an address had no sentinel connections, and nor had others in a job's first moments.
There a firewall was still believed, until [a later fix](forged-reset-evicts-at-once.md).

Reproducers: leave-notice-dropped-on-icmp-reject, reject-at-job-end-strands-node
