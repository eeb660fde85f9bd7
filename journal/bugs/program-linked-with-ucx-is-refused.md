# A program that was linked with UCX was refused

**Showed.** With no fault, `--protect` ended every program that loads UCX, as many that were built for MPICH do, before `main`.

**Found by.** A tester who attacked [the fix](kernel-ipc-is-not-rolled-back.md) that had caused it.

**Cause.** UCX tests its hooks on a System V segment that it makes and removes at once, and every writable `shmat` was refused.

**Fix.** A process may attach a segment that it has made itself. A restored process has another pid, so it is still refused one
that a lost run may have changed.

**Test.** `test_only_its_maker_may_attach_shared_memory` in `tests/snapshot/files/test_watching.py`, which fails without the fix.

**Cost.** None.

Reproducers: program-linked-with-ucx-is-refused
