# Rank 0 moved to a host that had other input

**Showed.** Hosts that were started by `--node-index` were given different standard input. Rank 0 moved, and read that of its new host, with status 0.

**Found by.** An attack on an earlier fix, or a check of the promises.

**Cause.** Inputs were compared only by the length that had been read.

**Fix.** The host that feeds rank 0 announces the length and the checksum of what it has given: of all of a file, and of as much of a stream as has come.
The next host compares its own before it gives a byte. If they differ, it acts as [one that has none](restart-loses-standard-input.md): a rank that reads
stops the job, and one that does not goes on.

**Test.** `test_the_inputs_of_hosts_are_compared_by_their_contents` in tests/jobs/launching/test_lost_input.py.

**Cost.** With `--node-index`, each host reads a file on standard input once as it starts, and a stream costs up to ten floods a second. The announcement has changed.
Without `--max-restarts` or `--protect`, a stream of over 1 MiB is now refused to a replacement on another host, as it was on the same.

**Left.** The part of a stream that the lost host had yet to receive is gone with it, so nothing can be compared with that.

Reproducers: other-input-on-another-host
