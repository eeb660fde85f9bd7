# Without checksums, a late read could get other data

**Showed.** Only with a fake card. A read that came after its buffer's withdrawal, and that the card served all the same, completed its receive with success.

**Found by.** [The design's own list of gaps](../fabric-zero-copy.md).

**Cause.** `verbs` may give a withdrawn key and the freed address to a new region. We expose nothing until the withdrawal is acknowledged, but cannot hold back the provider's own regions. Only the checksum would have caught it.

**Fix.** Under `--checksums off`, a receiver that has read all asks whether the offer still stands. If it does not, the message is copied or fails, as after any withdrawal.

**Not taken.** To sum every long message whatever the flag says. That is simpler, but takes away most of what the flag is for.

**Test.** `tests/transport/fabric/gets_test.cpp`.

**Cost.** Under `--checksums off` on a fabric, one more round trip for each long message, and its receive ends only once the sender has made progress. The fabric's packets have one more kind.
