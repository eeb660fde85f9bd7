# A silent connection to libfabric's port failed a sanitized test

**Showed.** `test_a_node_that_loses_most_packets_takes_nobody_with_it` failed once, on libfabric under ASan: a rank ended with a report of 376 leaked bytes.

**Found by.** CI.

**Cause.** The lossy node had opened a connection to that rank, and its request never arrived. A thread of libfabric's TCP provider allocates two records when it accepts, and nothing in memory points to them until then. A socket that connects and says nothing gives the same report every time. We have no handle on those records, and the job's results are not touched.

**Fix.** In the harness, since the test demanded something that Tocsin cannot do. `harness/leaks.py` has LeakSanitizer count libfabric's blocks apart, and fails the test unless they are just such pairs. A planted leak of three `fi_info` still fails. Turning the checker off around our own calls was tried first, and cannot reach the provider's thread.

**Test.** `test_a_connection_that_is_never_completed_leaves_a_clean_exit`, which failed 12 times of 12 under ASan before.

**Cost.** A leak in libfabric no longer changes the status of a rank, so only a test that calls `Job.wait` sees one.

Reproducers: the test.
