# A job that kept spawning took no checkpoint

**Showed** A protected job that spawned often went for minutes without a checkpoint, and said so.

**Found by.** A developer, while mending or attacking another fix; who it was is not recorded.

**Cause** A checkpoint needs a stretch in which no spawn is under way on any host, and only waited for one.

**Fix** Once a checkpoint is due, an agent holds new requests back (`agent/protect/spawn_hold.hpp`). As the processes park it sends each one back, to be
made again, so that no image waits for an agent that may be gone.

**Test** `test_a_job_that_never_stops_spawning_is_saved` in `tests/jobs/protected_processes/test_protect_parking.py`.

**Cost** Spawns are held for a quarter of the time for which a checkpoint is overdue: 2 s at first, and up to a minute. The agent's reply to a spawn has a new field.

**Left** Children that take over a minute to reach the end of `MPI_Init` can still keep checkpoints away.
