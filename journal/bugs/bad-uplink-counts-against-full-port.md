# Paths into a rack that was cut off counted against a healthy node

**Showed.** `tocsin-sim mix --nodes 12 --loss 0.05 --degree-limit 4` lost a healthy node in 1 run of 200 (seed 7046). Its port was only full, and four of its paths led into a rack behind a bad uplink.

**Found by.** The simulator, in a search for what was left of [an earlier bug](sparse-overlay-misleads-blame.md).

**Cause.** A port is bad if most of its paths are, and one of those leads to a sound node. The paths into the rack made up that majority, so one path that measured as bad by chance was enough.

**Fix.** Paths to nodes that are cut off are not counted, since they would be bad whatever the port is like.

**Test.** `SeveralLastingFaults.ABadUplinkDoesNotCountAgainstAFullPort`.

**Cost.** A bad port with fewer than two paths that lead elsewhere goes only with the rack, as a last resort. No format changed.

Reproducers: none
