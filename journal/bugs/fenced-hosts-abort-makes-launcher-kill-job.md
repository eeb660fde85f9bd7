# An evicted host's `MPI_Abort` made the launcher kill the job that went on

**Showed.** When the network of a cut-off host returned, the healthy job ended with 130.

**Found by.** A model, testing as a user would.

**Cause.** The node had ended the job alone. The launcher believed that for good, and sent SIGINT to each joined host that the node had not known of.

**Fix.** Hosts are dismissed only after an end that is final. An end that is not final counts for nothing once its node has been evicted (`job_reports.hpp`).

**Cost.** None.

**Test.** `test_a_node_that_ends_the_job_alone_is_not_believed`, in `tests/jobs/launching/test_protect_spot_pool.py`, and `tests/launch/remote/host_table_test.cpp`.
