# Python's forkserver or Manager prevented all checkpoints

**Showed.** The job ran without any checkpoint, and named "a socket of its own". The reproducer is `python-manager-prevents-checkpoints`.

**Found by.** The outside check of 3982b716, on processes (model-run).

**Cause.** Only pairs made by `socketpair` were saved. Both helpers listen on a Unix socket with a path.

**Fix.** Such a listener is saved, and so is a connection through it between two processes of the family. `sock_diag` names the connection's ends. A restore makes the connections first, each through a listener of its own, so that their ends have their old names. It replaces the socket's file only if that is this user's socket, and nobody is bound to it.

Matching each `connect` with its `accept` in the tracer would need no kernel module. It was not built: two threads that connect at once could be swapped.

**Test.** `tests/jobs/protected_processes/test_protect_listeners.py`.

**Cost.** Four calls at a checkpoint for each socket of a rank that has relatives.

**Left.** Abstract and relative names, and connections on a kernel without `unix_diag`, are still named as obstacles. A listener's backlog comes back as the largest.
