# A checkpoint's notes on files killed the agent

**Problem.** Each host put its list of outputs into the "saved" vote, and the agreement sent the union to all hosts while the ranks were parked.
Above 16 MiB an assertion in `ControlLink::send` killed the agent. To stay below that, the lists had caps: 8,192 open outputs, 128 closed ones a host, 256 empty folders.
A change to an output beyond a cap went unnoticed at a resume, and 257 empty folders on a host's own disk ended the job when that host was lost.

**Fix.** Each logical node's notes are a shard of the checkpoint (`agent/protect/node_notes`), and the caps are gone. A rollback fetches only the notes of the nodes that run on the host.
Two checks had needed all lists before the checkpoint was confirmed:

- Whether hosts share an unlinked file. They now meet in the journal of that file's disk, with one symbolic link for each such file.
  Vetoing the commit afterwards was the other design; the store gives out no shard of a version before that is confirmed.
- Whether the ranks of a host that is drained can go on elsewhere. That now has a vote of its own, after the confirmation.

**Cost.** One more shard for each logical node. It holds a state for each output, and for each older one that the node has removed.
A resume still reads the notes of all nodes on every host, since any host may be the next to open an output that somebody has changed.

Tests: `tests/jobs/protected_runs/test_protect_many_files.py`.
