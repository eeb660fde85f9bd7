# A lossy port that also fell silent stayed for over 30 s

**Showed.** In the simulator, one port of four lost 40%, and was silent for 1.5 s in every 6.5. In 9 runs of 300 its node was still there after 30 s.

**Found by** trying a suspicion.

**Cause.** A silent path is reported neither good nor bad. So the proposer saw no bad path, and ended the [hold](../full-ports.md). The silent node missed that order,
and from then on held its traffic at other times than the rest.

**Fix.** A report says if its path was bad when it fell silent, and such a path keeps the hold going. That is safe because [a long silence voids the verdict](cut-during-hold-evicts-full-port.md).

**Test.** `ALossyPortThatAlsoFallsSilent`. The slowest of those 300 runs now takes 23 s.

**Cost.** A full port that is briefly cut off during a hold keeps the job held for its whole 5.7 s. A path's report has one more field.

Reproducers: lossy-and-silent-port-stays
