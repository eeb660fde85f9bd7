# A malformed request to spawn hung an agent, and a malformed reply crashed one

**Showed.** The new fuzzer `spawn_messages` found both, within 300 inputs. It takes a holder of the key; no job was seen to send either.

**Cause.** For a request that named a node which does not run on this host, the agent searched for a free id for ever. Under `--protect`, the node in a reply was used as an index unchecked.

**Fix.** Such a request is refused, and such a reply counts as a failed spawn.

**Test.** That fuzzer. Those for leave notices, demands and a checkpoint's lists were written with it, and found nothing in short runs.

**Cost.** None.

Reproducers: none
