# Another program's append to a shared or mapped file was undone

**Showed.** Two nodes appended to a log in turns, and so did a user, once. A rollback removed the user's line.

**Found by.** The review of b32fbab.

**Cause.** After 16 turns the tracers stopped comparing stamps, and nothing else was compared.

**Fix.** Each burst counts the bytes that it appends, and notes how far its other writes reach. A file that is longer than all bursts can have made it has
somebody else's bytes.

**Test.** `test_an_append_to_a_log_that_nodes_write_in_turns`, in `tests/snapshot/files/test_others_changes.py`.

**Cost.** Format: a burst's end has two more numbers.

Reproducers: shared-log-hides-users-change
