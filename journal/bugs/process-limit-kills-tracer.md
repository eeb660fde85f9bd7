# Two seconds at `ulimit -u` killed the tracer

**Showed.** Another program of the user's used up the limit on processes. The node left, and the job's work was lost.

**Found by.** The review of b32fbab.

**Cause.** The tracer starts a thread to sync or remove files at each checkpoint, and died of the exception.

**Fix.** Without a thread it does that work itself.

**Test.** `test_a_tracer_that_can_start_no_thread_goes_on`, in `tests/snapshot/files/test_watching.py`.

**Cost.** None, except that the ranks' changes to files then wait for the sync.

Reproducers: process-limit-kills-tracer
