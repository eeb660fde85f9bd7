# A restored rank got stale bytes from a named pipe

**Showed.** A rank that was restored beside its frozen self shared a named pipe with it, and read lines from after the checkpoint. A process that had one end
open twice got its unread bytes twice. Both jobs exited with 0. A tester of the recent fixes found them.

**Cause.** The restore opened the pipe by its name, and added the saved bytes to whatever it held, once for each descriptor that had no other end.

**Fix.** Opening a named pipe is recorded like a lock, again at each cut, and an undo makes the pipe anew if its node may wake. Descriptors of one end are
restored from the first.

**Test.** `test_a_frozen_node_does_not_share_a_named_pipe_with_the_restored_job`, in `tests/snapshot/files/test_lost_nodes.py`, and
`test_a_named_pipe_that_is_open_twice_gets_its_bytes_back_once`, in `tests/jobs/protected_processes/test_protect_wrappers.py`.

**Cost.** Speed: the tracer looks at the cached status of each file that is opened.

**Then.** A second tester found that this stranded a logger outside the job. A pipe is now made anew only if the lost node had it open at a cut or is seen to
have it, and nobody else is. Test: `test_a_named_pipe_that_leads_out_of_the_job_stays`. A process that was waiting to open it is not seen, so each
`open` of a pipe also checks the fence: `test_a_fenced_node_cannot_open_a_named_pipe_again`.

Reproducers: fifo-kept-by-frozen-node, waiting-reader-keeps-fifo, new-fifo-strands-outside-reader, fifo-opened-twice-repeats-bytes
