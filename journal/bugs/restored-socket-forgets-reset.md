# A restored socket showed a clean end where its peer had dropped data

**Showed.** A peer closed its end of a pair with bytes unread. After a resume, `recv` gave 0 in place of `ECONNRESET`. The reproducer is `restored-socket-forgets-reset`. 0.3.0 did not save such a socket.

**Found by.** An outside check of the first fixes after 0.3.0, on processes (model-run).

**Cause.** The image lacked the socket's pending error. Of its options it had only three.

**Fix.** `poll` shows the error without taking it. A restore sends a byte to the closed end before it closes that. `SocketOptions` saves every option of a Unix socket that needs no privilege, and a socket with a filter is named.

Two more faults were beside it. A checkpoint's look at the unread bytes moved the offset of `SO_PEEK_OFF`. And under `SO_PASSCRED` the kernel names a socket that sends a datagram, so that pair was refused as "a socket of its own".

**Test.** `test_a_socket_whose_peer_dropped_its_bytes_stays_reset` and `test_a_socket_keeps_its_options_and_its_offset_for_peeking` in `tests/jobs/protected_processes/test_protect_kernel_state.py`.

**Cost.** 18 more calls for each socket at a checkpoint. The mark of the format is `TocsImgG`.

**Left.** Unread bytes that carry credentials put the checkpoint off, and are named: only their first sender could send them again. `SO_PEERCRED` and `SCM_CREDENTIALS` show real pids after a restore.
