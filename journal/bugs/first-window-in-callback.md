# A first window in a callback left the outer call without the lock

**Showed.** The first window that is served by messages starts a thread, and with it the library's lock. If an attribute's callback made
that window, the call that ran the callback went on beside the new thread with no lock.

**Cause.** Calls were not counted while the lock was disabled, so the inner call took itself for the outermost, and released it.

**Fix.** Each thread always counts its calls, and knows whether it holds the lock.

**Test.** `ThreadGate.ALockThatANestedCallEnablesIsHeldUntilTheOuterCallReturns`.

**Cost.** Each call of a program with one thread updates a thread-local counter twice.

Reproducers: none; it was found by reading.
