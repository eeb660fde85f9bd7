# A host was saved while others still ran

**Showed** After a rollback a rank read another file through its descriptor, a mapped file had lost writes, or no host could restore a rank
because a mapped file was "not the same file any more". The first two ended with status 0.

**Found by.** The review of b32fbab.

**Cause** A host saved its processes and cut its undo log as soon as its own ranks were parked. Ranks on other hosts could still rename and
write the files whose names, contents and times it was noting.

**Fix** The hosts agree that all have parked before any saves (`agent/protect/checkpointer.hpp`). If one cannot park, none saves.

**Test** `test_a_host_is_not_saved_while_another_still_writes` in `tests/jobs/protected_processes/test_protect_parking.py`.

**Cost** One more agreement in each pause, and a host that parks early no longer saves while it waits for the others. The agents' protocol
changes: a checkpoint takes three agreements.

Reproducers: open-file-restored-as-another, mapped-file-loses-other-nodes-writes, mapped-file-written-on-another-node
