# A listener was saved that could not be restored

**Showed.** A process had two listeners at one path, or had made its socket or that one's folder read-only. One kill ended the job. The reproducer is `own-connection-makes-checkpoint-that-cannot-be-restored`.

**Found by.** An attack on [the fix](connection-to-own-listener-prevents-checkpoints.md) that had let these programs be saved (model-run).

**Cause.** The save asked only whether one of the user's sockets was at the path.

**Fix.** Each of the three now puts the checkpoint off, as any listener did in 0.3.0.

**Test.** `test_a_listener_that_could_not_be_restored_is_not_saved` in `tests/jobs/protected_processes/test_protect_listeners.py`.

**Left.** By reading, two listeners of one path are missed if each is in another process.
