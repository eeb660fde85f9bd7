# Bad ports ended a job whose checkpoint was on a shared disk

**Showed.** Three hosts with all copies of some shards got bad ports. They were kept until `--outage-timeout` ended the job.

**Found by.** A check of promise 20 with network faults (model-run).

**Cause.** The guard that keeps the last holder of a checkpoint counted only copies in memory.

**Fix.** Each node reports whether that very version is on a disk where all nodes have seen all parts. If so, it protects nobody.

**Test.** `test_the_hosts_with_all_copies_in_memory_go_if_the_shared_disk_has_the_checkpoint`, in `tests/jobs/network/test_protect_bad_ports.py`.

**Cost.** One byte in each report.

Reproducers: bad-ports-end-job-that-has-disk
