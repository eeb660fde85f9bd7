# A request that libfabric had yet to read failed a sanitized test

**Showed.** `test_kills_at_random_moments_cause_no_hang_and_no_wrong_sum` failed once, on libfabric under ASan. A rank had left 24 of libfabric's blocks unfreed, with 1,352 bytes.

**Found by.** CI.

**Cause.** It is in libfabric 1.17. For each request to connect, the TCP provider queues an event that points to a new `fi_info` and a handle (`tcpx_cm_recv_req`). RxM's thread takes one event at a time.
`rxm_ep_close` stops that thread and closes the queue, and `ofi_eq_cleanup` frees the events that are left, but not what they point to. The queue is private to RxM, and a peer may dial at any moment, so we can neither empty it nor free them.

On the loopback interface each such request is 12 blocks of 676 bytes, so the rank had two. A program with only libfabric, and 40 requests sent just before `fi_close`, leaked in 14 runs of 16: between 33 and 40 times exactly that.

A flood of connections to a rank as it ended showed a second way to fail. In 2 of 6 jobs that leaked [silent connections](silent-connection-fails-sanitized-job.md), one handle was not reported, as in 7 blocks of 1,464 bytes.
A stale pointer to that handle is the likely cause, but was not looked for.

**Fix.** In the harness. It first allowed both kinds of connection by their totals of blocks and bytes, but 248 of 24,960 made-up mixes of our own leaks then passed too. The provider's thread allocates what it leaks, so `harness/leaks.py` now has LeakSanitizer unwind through the library, and refuses any stack with a frame of ours.

**Test.** `tests/jobs/network/test_leak_check.py` leaks silent connections, and each kind of our objects, in a real program.

**Cost.** None.

Reproducers: the test.
