# A bad port that other traffic kept loaded ended the job

**Showed.** The author of [the fix for evictions by load](all-to-all-behind-default-queue-evicts.md) noted it as a cost, and the simulator then showed it. A port passed no TCP while a file server
kept it busy. Nobody was evicted, and the outage timeout ended a job that promise 20 says must go on.

**Cause.** No hold can tell such a port from one that is only full, so it had the benefit of the doubt for ever. So had a link that a long queue, short silences or rare corruption kept from being judged.

**Fix.** Blame and the outage timeout now read one clock. Three windows before a stalled link would end the job, its path counts as bad whatever else may explain that, and the last resort is due.
The other conditions stand: a minority must cure it, and a checkpoint must remain. This replaces the separate rule for links that are stuck on lossy paths.

**Test.** `ABadPortThatOtherTrafficKeepsLoaded` and `ALinkThatStaysStuckOnALossyPath`.

**Cost.** A sound port that lets nothing of a link through for 276 s now costs its node, where it cost the job 24 s later. The agents' wire format changed.

Reproducers: none
