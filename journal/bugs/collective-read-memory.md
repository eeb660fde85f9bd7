# An aggregator grew with the number of ranks that wanted one region

**Showed.** When all ranks read the same 4 MB in small pieces, one rank grew by 4 MB for each of them. A write of one region did the same.

**Found by.** The review of b32fbab.

**Cause.** An aggregator keeps each rank's share of its window, and the list of its pieces. That is bounded by the window only if the
shares are disjoint.

**Fix.** The ranks first tell the aggregators how long their shares are. If any aggregator would hold more than four windows, each rank
accesses its own shares in that round, as it does when pieces are large (`messaging/io/rounds.hpp`). Sending the copies a few at a time
would still leave the lists, which can be longer than the data.

**Test.** `test_an_aggregator_keeps_no_copy_of_a_region_for_each_rank` in tests/jobs/mpi/test_file_io.py.

**Cost.** One more allreduce in each round of two-phase I/O. A region that more than four ranks want is read by each of them.

Reproducers: collective-read-memory
