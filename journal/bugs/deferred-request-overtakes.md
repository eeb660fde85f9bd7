# A request on the board could overtake one on the channel

**Showed.** It was not seen in a job. The end of a creation could reach the agent before its start, or a release before the end. The agent would then never get those context ids back.

**Found by.** The outside check of 3982b716, on messaging (model-run), by reading.

**Cause.** Once the ring was full, a request went by the channel. The agent then emptied the ring, and read the next ones there first.

**Fix.** The ring takes nothing while such a request waits on the channel.

**Test.** `NoneOvertakesOneThatWaitsOnTheChannel` in `tests/board/deferred_requests_test.cpp`. It tests only the ring, and cannot be built against the old one. There is no reproducer.

**Cost.** One load for each deferred request. The board's layout changed.
