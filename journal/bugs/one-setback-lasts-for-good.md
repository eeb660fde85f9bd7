# One late brake, or one lack of room, changed a job for good

**Showed.** After one late brake, a node kept its checkpoints on its disk for the rest of the job, so the test of 100 leaps tested nothing from then on. One lack of room for parity sent all later images to the folder, and one failed flush ended the keeping of aged checkpoints.

**Found by.** The campaign, and a model that read the code.

**Cause.** Each of these set a limit that nothing ever lowered.

**Fix.** The first two last 4 checkpoints, and twice as many each time (`store/memory/setback.hpp`). If a rollback follows an overrun brake, that lasts 64 times as long. A lack of room in the store or its folder gives up only the aged checkpoints that exist.

**Test.** `AnOverrunOfTheBrakeKeepsItSmallOnlyForAWhile` in `tests/store/buffer_pool_test.cpp`, and the test of 100 leaps in `tests/jobs/in_guests/test_protect_brake.py`, which counts only leaps that meet a full store.

**Cost.** A cause that lasts costs a rollback again, at gaps that double.

**Left.** Once the program itself has met a full disk, the job keeps no more aged checkpoints.
