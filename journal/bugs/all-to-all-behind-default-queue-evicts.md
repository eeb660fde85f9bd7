# Load alone evicted a node, in four ways

**Showed.** With no fault, a healthy node was evicted by an all-to-all behind `pfifo_fast`, by a checkpoint that waited behind a long message, by a gather
through a queue of 3.6 s, and by a rank that read from a file server.

**Found by.** The review of b32fbab.

**Cause.** Only lost probes were ever put down to load, and a hold was trusted to remove it. But the probes have priority in the sender's queue, so TCP tests
failed while none was lost. A file server obeys no hold. The checkpoint's stream has the lowest priority, so it starved, and was taken for a stuck link. And a heartbeat's
echo that was over 1.6 s old counted as silence.

**Fix.** Trouble on a path counts only if it was seen without load.

- Each agent reads what its own interface moves. If that is more than the tests account for, any trouble on its paths but corruption needs a [hold](../full-ports.md) first.
- A hold proves nothing about a node whose port stays loaded while most of its paths are in trouble. Then nobody is blamed, and the next hold comes two windows later.
  What a node sends does not excuse loss on the way to it (`port-loss-40-sending`), and what TCP has to send again is not load.
- [A long queue](congestion-collapse-after-pause.md) is neither silence nor a bad path.
- A checkpoint stream that stalls gives up its low priority until it has caught up.

**Test.** The simulator's `full-port-spares-datagrams`, `full-port-file-server` and `full-port-file-server-tcp` (in `EveryGrayFailure`), `DeepQueue.*`,
and `StreamTest.GivesUpItsLowPriorityWhileItIsStalled`. `pair-tcp-beside-files` checks that load does not hide a bad pair.

**Cost.** A blocked port or pair that carries much data is evicted about 6 s later: after 20 s at worst in the simulator, where it was 14. A bad port stays for as long as other
traffic keeps it loaded, and the job is meanwhile held for 6 s in every 22. The agents' wire format changed.

Reproducers: all-to-all-behind-default-queue-evicts, checkpoint-behind-own-traffic-evicts, deep-queue-evicts-gather-root, reading-from-file-server-evicts
