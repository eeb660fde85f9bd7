# Shared memory and queues that were held only for a moment did not go back

**Showed.** A rank attached System V shared memory, or opened a POSIX message queue, changed it and let go, all between two
checkpoints. After a rollback the change was made twice, and the job exited with 0.

**Found by.** A tester of the clients.

**Cause.** These cannot be saved, and were refused only if a checkpoint found them mapped or open.

**Fix.** The tracer refuses them by name at the call, as promise 18 asks: a writable `shmat` of another process's segment, `mq_open`, and a `semctl` that sets
a value.

**Test.** Three more cases of `test_a_change_that_could_not_be_undone_is_refused_by_name` in
`tests/snapshot/files/test_watching.py`, which fail on the old code.

**Cost.** A protected job that uses one of these ends at its first use, even if no fault would have come.

Reproducers: kernel-ipc-is-not-rolled-back
