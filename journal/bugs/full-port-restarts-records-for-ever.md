# Behind a full port, records began again for ever

**Showed.** 144 ranks each sent 1 MiB to one, through a port of 20 Mbit/s with a short queue. The port stayed full, and the gather never ended.

**Found by.** The review of b32fbab.

**Cause.** A connection was replaced if TCP timed out a few times in a row at any moment over 4 s after it had first done so. The next began its record of 1 MiB from the first byte.

**Fix.** A connection is replaced only when it has carried no byte for the whole interval. The interval doubles with each redial, to 128 s, until a record is acknowledged
(`transport/tcp/stall_clock.hpp`). With that alone the gather ended, but half of what the port carried was sent twice. So a record is also cut to four
congestion windows, or 64 KiB at least.

**Test.** `StallClock.*`.

**Cost.** If a new connection is silent too, the next is tried after 8 s, and then 16, where it was every 4. Stalls are reported as before.
Each record of over 64 KiB takes one more system call.

Reproducers: full-port-restarts-records-for-ever
