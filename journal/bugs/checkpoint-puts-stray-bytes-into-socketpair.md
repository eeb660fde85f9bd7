# Each try at a checkpoint put a stray byte into a socketpair

**Showed.** A rank and its worker each had one end of a `socketpair`, as with `multiprocessing.Pipe()`. Each try at a checkpoint added a zero byte to the stream, and the job summed wrong numbers with status 0. The reproducer is `checkpoint-puts-stray-bytes-into-socketpair`.

**Found by.** The outside check of 3982b716, on processes (model-run).

**Cause.** The save found a socket's peer by sending a byte, and took it back only if it arrived in the same process. Taking the unread bytes out and sending them again also closed any descriptor that they carried (`checkpoint-drops-descriptor-in-flight`).

**Fix.** A save only reads. The tracer notes both ends as `socketpair` returns, and the save asks it. `sock_diag` would be simpler, but needs a module that a host may lack.
A pair whose ends are in two relatives is now restored, and so is one whose peer is closed or shut down, with its timeouts (`rollback-forgets-socket-timeout`). Descriptors in flight put the checkpoint off.

**Test.** `test_a_pair_of_sockets_keeps_its_bytes_whoever_has_its_ends` and `test_a_socket_keeps_its_timeout_and_the_end_of_its_input` in `tests/jobs/protected_processes/test_protect_workers.py`; `Descriptors.ADescriptorOnItsWayPutsTheCheckpointOffAndArrives`.

**Cost.** `socketpair` stops twice for the tracer. The marks of the formats are now `TocsImgF` and `TocsFam4`.

Saving a pair whose other end is closed also cured `java-program-that-writes-a-file-ends-job`.
