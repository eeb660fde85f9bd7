# Guards of process groups used up the agent's descriptors

**Showed.** A job of 112 ranks under `timeout` failed with a limit of 1,024 descriptors. The reproducer is `group-guards-exhaust-descriptors`.

**Found by.** A check of the fixes from outside (model-run).

**Cause.** [Each guard](daemon-outlives-killed-node.md) takes two, which the ranks needed later.

**Fix.** Guards take only what the ranks do not need.

**Test.** None in the suite, since the reproducer depends on timing. That was run again.
