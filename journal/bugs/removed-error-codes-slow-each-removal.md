# Removed error codes slowed every later removal

**Showed.** MPICH's `errhan/adderr`, which adds and removes two million codes, did not end in 12 s.

**Found by.** The outside check of 3982b716, on the clients (model-run).

**Cause.** Removed codes were kept, and each removal of a class scanned them all.

**Fix.** They are erased.

**Test.** `error_classes_come_and_go` in `tests/programs/mpi4_calls.cpp`.

**Cost.** None.
