# A firewall's reset was taken for a dead agent

**Showed.** A firewall rejected a node's packets for 2 s, and the node was evicted after 0.3 s: one that shared its address with the others, and one whose job had just started.
The review of version 0.1 found it.

**Cause.** A refused connection counted as proof unless a sentinel connection spoke against it. Nodes of one address had none, and at the start there was none yet.

**Fix.** A refusal counts only after the node has closed its sentinel connection. All neighbors have one, whatever their addresses.

Local nodes' sentinels at first left hundreds of ports in `TIME_WAIT` after each job, so the end that closes second now sends a reset.

**Test.** `test_rejected_datagrams.py`.

**Cost.** A node that dies before its witnesses have connected to it, as the job starts or just as they become its neighbors, is evicted as a silent one: in 5 s, not 1.
Nothing tells it from a node behind such a firewall. Local nodes hold one more socket for each neighbor.

Reproducers: forged-reset-evicts-at-once
