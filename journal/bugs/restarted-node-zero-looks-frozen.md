# A restarted node 0 made its dead incarnation look frozen

**Showed.** Node 0 lost power, and a service manager ran its command again and again. The job stood still for over 30 s.
The review of version 0.1 found it.

**Cause.** A forming node listened on its port once it held an offer, and the root makes its own. The others' probes then succeeded.

**Fix.** The root listens only from the start, of which it is the first to know. Any other node stops listening once it is told of a running job that it is not part of,
since a restarted root may have made it an offer.

**Test.** `test_restarted_nodes.py`.

**Cost.** None.

Reproducers: restarted-node-zero-looks-frozen
