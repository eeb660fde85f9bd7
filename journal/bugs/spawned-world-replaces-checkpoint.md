# Spawned processes replaced their parents' checkpoint

**Showed.** Children that used `recovery.h` on their own `MPI_COMM_WORLD` restored their parents' state. Their checkpoint replaced
the parents' confirmed one, and the parents then restored the children's bytes.

**Found by.** A tester of the core.

**Cause.** Each world took itself for the whole job, which never asked for a claim.

**Fix.** The store grants the series to one world, until a restart. Replacements inherit their world's name, and children take
their parents' once they restore on a merged communicator.

**Test.** `test_spawned_processes_keep_the_series_or_share_it_but_never_take_it` in `tests/jobs/checkpoints/test_checkpoint_usage.py`.

**Cost.** The first restore of a job waits for one more decision of the store. Watermarks and a replacement's note have new
fields.

A driver that spawns a solver a second time can no longer restore the first one's checkpoint in that job (respawned-solver-is-refused). That is
what `recovery.h` says, and nothing could tell it from a driver that spawns another case, which would get the last one's state.

Reproducers: spawned-world-replaces-checkpoint
